package main

import (
	"testing"

	"github.com/spf13/pflag"
)

func TestEveryDurationFlagAcceptsDays(t *testing.T) {
	durationFlagCount := 0
	runForEachFlag(t, func(t *testing.T, path []string, flag *pflag.Flag) {
		if flag.Value.Type() != "duration" {
			return
		}
		durationFlagCount++
		for text, expected := range map[string]string{
			"30d": "30d", "1.5d": "1d12h", "2w": "14d", "720h": "30d", "30m": "30m", "1.5s": "1s500ms", "0": "0",
		} {
			command, err := parseCommandLine(t, path, "--"+flag.Name, text)
			if actual := command.Flag(flag.Name).Value.String(); err != nil || actual != expected {
				t.Errorf("%s gives %s and error %v, expected %s", text, actual, err, expected)
			}
		}
		for _, text := range []string{"30", "1mo", "1y", "d", "213504d", "106751d106751d"} {
			checkRefusal(t, "is not a duration", path, "--"+flag.Name, text)
		}
	})
	if durationFlagCount == 0 {
		t.Fatal("found no duration flag")
	}
}
