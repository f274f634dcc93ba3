package main

import "testing"

func TestByteSize(t *testing.T) {
	for text, expected := range map[string]string{
		"0": "0", "512": "512B", "4GiB": "4GiB", "1.5 gib": "1536MiB", "90MB": "90MB", "2048KiB": "2MiB",
	} {
		var size byteSize
		if err := size.Set(text); err != nil || size.String() != expected {
			t.Errorf("Set(%q) gives %s and error %v, expected %s", text, &size, err, expected)
		}
	}
	for _, text := range []string{"", "GiB", "-1", "4G", "NaN", "Inf", "9999999TiB"} {
		if err := new(byteSize).Set(text); err == nil {
			t.Errorf("Set(%q) succeeded, expected an error", text)
		}
	}
}
