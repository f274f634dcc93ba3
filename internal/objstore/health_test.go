package objstore

import (
	"io"
	"strings"
	"testing"
	"time"
)

func TestHealthRequiresSustainedFailures(t *testing.T) {
	resultErrors := map[rune]error{'s': nil, 'n': ErrNotFound, 'f': io.EOF}
	for _, test := range []struct {
		results   string
		interval  time.Duration
		isFailing bool
	}{
		{"sssfff", time.Second, true},
		{"fff", 7 * time.Second, true},
		{strings.Repeat("ffffs", 20), 50 * time.Millisecond, true},
		{strings.Repeat("sf", 50), time.Second, false},
		{strings.Repeat("f", 50), time.Millisecond, false},
		{strings.Repeat("f", 50) + "sss", time.Second, false},
		{"nnnnn", time.Second, false},
		{"fff", time.Minute, false},
	} {
		var health Health
		now := time.Now()
		for _, result := range test.results {
			health.recordResult("get", resultErrors[result], now)
			now = now.Add(test.interval)
		}
		if err := health.gets.getError(now); (err != nil) != test.isFailing {
			t.Errorf("%+v gives the error %v", test, err)
		}
	}
}
