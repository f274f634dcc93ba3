package messagetext

import "testing"

func TestLineSplitterSearchesOnlyNewBytes(t *testing.T) {
	split := newLineSplitter()
	for _, step := range []struct {
		data            string
		expectedAdvance int
	}{
		{"abc", 0},
		// A newline among the 3 searched bytes would be found only by a repeated search.
		{"a\ncde", 0},
		{"abcde\r\nf\n", 7},
		{"f\n", 2},
	} {
		if advance, _, err := split([]byte(step.data), false); advance != step.expectedAdvance || err != nil {
			t.Fatalf("split(%q) advances by %d (%v), expected %d", step.data, advance, err, step.expectedAdvance)
		}
	}
}
