package docs

import (
	"fmt"
	"io/fs"
	"regexp"
	"strings"
	"testing"
)

func TestEveryKnownIssueHasAScriptAndIsCounted(t *testing.T) {
	rowPattern := regexp.MustCompile("(?m)^\\| `([a-z0-9-]+)` \\|")
	rows := rowPattern.FindAllStringSubmatch(readFile(t, "docs/known-issues.md"), -1)
	for _, row := range rows {
		if paths, err := fs.Glob(repository, "test/knownbugs/"+row[1]+".*"); len(paths) == 0 {
			t.Errorf("the known issue %s has no script; error: %v", row[1], err)
		}
	}
	if link := fmt.Sprintf("[%d known issues]", len(rows)); !strings.Contains(readFile(t, "README.md"), link) {
		t.Errorf("README.md lacks the link %s", link)
	}
}
