package treetest

import (
	"flag"
	"fmt"
	"strings"
	"testing"

	"pgregory.net/rapid"
)

// errorRecorder keeps the report of a property that is expected to fail.
type errorRecorder struct {
	*testing.T
	report string
}

func (r *errorRecorder) Errorf(format string, arguments ...any) {
	r.report += fmt.Sprintf(format, arguments...)
}

func TestMinimizedInputKeepsItsFailure(t *testing.T) {
	if err := flag.Set("rapid.nofailfile", "true"); err != nil {
		t.Fatal(err)
	}
	recorder := &errorRecorder{T: t}
	rapid.Check(recorder, func(t *rapid.T) {
		Run(t, 1, func(c *Cluster) {
			first, second := rapid.IntRange(1, 9).Draw(t, "first"), rapid.IntRange(1, 9).Draw(t, "second")
			c.Fatalf("the sum is %d", first+second)
		})
	})
	if !strings.Contains(recorder.report, "the sum is 2") || !strings.Contains(recorder.report, "run_test.go") {
		t.Fatalf("the report is %q, expected the smallest failure and its location", recorder.report)
	}
}
