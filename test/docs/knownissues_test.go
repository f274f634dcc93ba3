package docs

import (
	"io/fs"
	"path"
	"regexp"
	"strings"
	"testing"
)

func TestKnownIssuesMatchTheirScripts(t *testing.T) {
	_, section, hasSection := strings.Cut(readFile(t, "README.md"), "\n## Known issues\n")
	if !hasSection {
		t.Fatal("README.md has no known issues")
	}
	section, _, _ = strings.Cut(section, "\n## ")
	for _, row := range regexp.MustCompile("(?m)^\\| `([a-z0-9-]+)` \\|").FindAllStringSubmatch(section, -1) {
		if paths, err := fs.Glob(repository, "test/knownbugs/"+row[1]+".*"); len(paths) == 0 {
			t.Errorf("the known issue %s has no script; error: %v", row[1], err)
		}
	}
	paths, err := fs.Glob(repository, "test/knownbugs/*.py")
	if err != nil {
		t.Fatal(err)
	}
	for _, scriptPath := range paths {
		if !strings.Contains(section, "\n| `"+strings.TrimSuffix(path.Base(scriptPath), ".py")+"` |") {
			t.Errorf("the script %s has no row in the known issues", scriptPath)
		}
	}
}
