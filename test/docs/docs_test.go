package docs

import (
	"io/fs"
	"os"
	"path"
	"regexp"
	"slices"
	"strings"
	"testing"
)

var (
	repository = os.DirFS("../..")

	codePattern      = regexp.MustCompile("(?s)```.*?```")
	linkPattern      = regexp.MustCompile(`\]\(([^)\s]+)\)`)
	headingPattern   = regexp.MustCompile(`(?m)^#+ (.*)$`)
	nonAnchorPattern = regexp.MustCompile(`[^\pL\pN_ -]`)
	pagePathPattern  = regexp.MustCompile(`\b(?:docs|journal)/[\w-]+\.md(?:#[\w-]+)?`)
)

// listFiles returns the source files with one of the extensions, without hidden directories and dependencies.
func listFiles(t *testing.T, extensions ...string) []string {
	t.Helper()
	var paths []string
	err := fs.WalkDir(repository, ".", func(filePath string, entry fs.DirEntry, err error) error {
		if err != nil || filePath == "." {
			return err
		}
		name := entry.Name()
		if entry.IsDir() && (name[0] == '.' || slices.Contains([]string{"node_modules", "dist", "build"}, name)) {
			return fs.SkipDir
		}
		if !entry.IsDir() && slices.Contains(extensions, path.Ext(name)) {
			paths = append(paths, filePath)
		}
		return nil
	})
	if err != nil || len(paths) == 0 {
		t.Fatalf("found %d files with the extensions %v: %v", len(paths), extensions, err)
	}
	return paths
}

func readFile(t *testing.T, filePath string) string {
	t.Helper()
	content, err := fs.ReadFile(repository, filePath)
	if err != nil {
		t.Fatal(err)
	}
	return string(content)
}

func readProse(t *testing.T, pagePath string) string {
	t.Helper()
	return codePattern.ReplaceAllString(readFile(t, pagePath), "")
}

// checkTarget reports a missing file, or an anchor that GitHub derives from none of the file's headings.
func checkTarget(t *testing.T, sourcePath, targetPath, anchor string) {
	t.Helper()
	if _, err := fs.Stat(repository, targetPath); err != nil {
		t.Errorf("%s: %v", sourcePath, err)
		return
	}
	if anchor == "" {
		return
	}
	for _, heading := range headingPattern.FindAllStringSubmatch(readProse(t, targetPath), -1) {
		words := nonAnchorPattern.ReplaceAllString(strings.ToLower(heading[1]), "")
		if strings.ReplaceAll(words, " ", "-") == anchor {
			return
		}
	}
	t.Errorf("%s: %s has no heading #%s", sourcePath, targetPath, anchor)
}

func TestRelativeLinksResolve(t *testing.T) {
	for _, pagePath := range listFiles(t, ".md") {
		for _, link := range linkPattern.FindAllStringSubmatch(readProse(t, pagePath), -1) {
			if strings.Contains(link[1], "://") {
				continue
			}
			relativePath, anchor, _ := strings.Cut(link[1], "#")
			if relativePath == "" {
				relativePath = path.Base(pagePath)
			}
			checkTarget(t, pagePath, path.Join(path.Dir(pagePath), relativePath), anchor)
		}
	}
}

func TestPagesNamedInSourceFilesExist(t *testing.T) {
	for _, sourcePath := range listFiles(t, ".go", ".proto", ".py", ".ts", ".sh", ".yml", ".yaml", ".html") {
		for _, reference := range pagePathPattern.FindAllString(readFile(t, sourcePath), -1) {
			targetPath, anchor, _ := strings.Cut(reference, "#")
			checkTarget(t, sourcePath, targetPath, anchor)
		}
	}
}

func TestPackageMapNamesEveryInternalPackage(t *testing.T) {
	page := readFile(t, "docs/architecture.md")
	var missingPackages []string
	for _, sourcePath := range listFiles(t, ".go") {
		name, isInternal := strings.CutPrefix(path.Dir(sourcePath), "internal/")
		if isInternal && !strings.HasPrefix(name, "gen/") && !strings.Contains(page, "`"+name+"`") {
			missingPackages = append(missingPackages, name)
		}
	}
	if len(missingPackages) > 0 {
		t.Errorf("docs/architecture.md#packages lacks %v", slices.Compact(missingPackages))
	}
}
