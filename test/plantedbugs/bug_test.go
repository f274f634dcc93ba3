package main

import (
	"errors"
	"os"
	"strings"
	"testing"
	"testing/fstest"
)

func TestEditAppliesOnlyToSingleOccurrence(t *testing.T) {
	repository := fstest.MapFS{"a.go": {Data: []byte("if x(1) &&\n\t\ty { y }")}}
	for lines, expected := range map[string]string{
		"- x(1) &&\n- y\n+ false": "if false { y }",
		"- x(1) &&\r\n":           "if \n\t\ty { y }",
		"- y":                     "has 2 occurrences",
		"- z":                     "has 0 occurrences",
		"-y":                      "line 4",
	} {
		var contents map[string]string
		parsed, err := parseBug("name", "# Comment\ntest . TestA\nfile a.go\n"+lines)
		if err == nil {
			contents, err = parsed.applyEdits(repository)
		}
		if err != nil && !strings.Contains(err.Error(), expected) || err == nil && contents["a.go"] != expected {
			t.Errorf("%q gave %q and the error %v, expected %q", lines, contents, err, expected)
		}
	}
}

// This finds, without compiling, the bugs that a change of the source has made stale.
func TestEveryBugAppliesAndNamesExistingTests(t *testing.T) {
	t.Chdir("../..")
	bugs, err := loadBugs(nil)
	if err != nil {
		t.Fatal(err)
	}
	repository := os.DirFS(".")
	for _, planted := range bugs {
		_, err := planted.applyEdits(repository)
		for _, named := range planted.tests {
			err = errors.Join(err, named.checkExistence(repository))
		}
		if err != nil {
			t.Errorf("%s: %v", planted.name, err)
		}
	}
}
