package main

import (
	"errors"
	"fmt"
	"io/fs"
	"path"
	"regexp"
	"strings"
)

// bug is the content of one file in bugDirectory.
type bug struct {
	name  string
	tests []test
	edits []edit
}

// test is a top-level test function, with space-separated flags for its binary.
type test struct{ directory, name, flags string }

// edit replaces the only occurrence of oldText in a file.
type edit struct{ file, oldText, newText string }

func parseBug(name, text string) (bug, error) {
	parsed := bug{name: name}
	for index, line := range strings.Split(text, "\n") {
		keyword, value, _ := strings.Cut(strings.TrimSpace(line), " ")
		fields := strings.Fields(value)
		switch {
		case keyword == "" || keyword == "#":
		case keyword == "test" && len(fields) >= 2:
			parsed.tests = append(parsed.tests, test{fields[0], fields[1], strings.Join(fields[2:], " ")})
		case keyword == "file" && len(fields) == 1:
			parsed.edits = append(parsed.edits, edit{file: fields[0]})
		case keyword == "-" && len(parsed.edits) > 0:
			parsed.edits[len(parsed.edits)-1].oldText += value + "\n"
		case keyword == "+" && len(parsed.edits) > 0:
			parsed.edits[len(parsed.edits)-1].newText += value + "\n"
		default:
			return bug{}, fmt.Errorf(`line %d is %q, expected "# COMMENT", "test DIRECTORY NAME [FLAG...]", `+
				`or "file PATH" followed by "- OLD" and "+ NEW"`, index+1, line)
		}
	}
	if len(parsed.tests) == 0 || len(parsed.edits) == 0 {
		return bug{}, errors.New(`expected at least one "test" line and one "file" line`)
	}
	return parsed, nil
}

// applyEdits returns the edited content of the files in repository, by path.
func (b bug) applyEdits(repository fs.FS) (map[string]string, error) {
	contents := map[string]string{}
	for _, change := range b.edits {
		if _, isLoaded := contents[change.file]; !isLoaded {
			data, err := fs.ReadFile(repository, change.file)
			if err != nil {
				return nil, err
			}
			contents[change.file] = string(data)
		}
		words := strings.Fields(regexp.QuoteMeta(change.oldText))
		pattern := regexp.MustCompile(strings.Join(words, `\s+`))
		content := contents[change.file]
		if count := len(pattern.FindAllStringIndex(content, -1)); count != 1 {
			return nil, fmt.Errorf("%s has %d occurrences of %q, expected 1", change.file, count, change.oldText)
		}
		contents[change.file] = pattern.ReplaceAllLiteralString(content, strings.TrimSpace(change.newText))
	}
	return contents, nil
}

// checkExistence returns an error unless repository declares the test.
func (t test) checkExistence(repository fs.FS) error {
	names, err := fs.Glob(repository, path.Join(t.directory, "*_test.go"))
	if err != nil {
		return err
	}
	for _, name := range names {
		source, err := fs.ReadFile(repository, name)
		if err != nil || strings.Contains(string(source), "func "+t.name+"(") {
			return err
		}
	}
	return fmt.Errorf("directory %s has no test %s", t.directory, t.name)
}
