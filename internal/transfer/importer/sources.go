package importer

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
)

// Source is one file or stream.
type Source struct {
	// Name appears in errors.
	Name string
	// SessionID names the session of a conversation file, and prefixes the numbers of conversations without an ID.
	SessionID string
	// IsSessionExplicit is set if the user chose SessionID, which an export would ignore.
	IsSessionExplicit bool
	Open              func() (io.ReadCloser, error)
	isInDirectory     bool
	// isFile is set if Name is a path.
	isFile bool
}

func (s *Source) hasJSONExtension() bool {
	_, extension := splitExtension(s.Name)
	return extension == ".json"
}

// splitExtension ignores a final ".gz", and returns the extension in lowercase.
func splitExtension(path string) (stem, extension string) {
	if strings.EqualFold(filepath.Ext(path), ".gz") {
		path = path[:len(path)-len(".gz")]
	}
	extension = filepath.Ext(path)
	return strings.TrimSuffix(path, extension), strings.ToLower(extension)
}

func newFileSource(path, name string) Source {
	stem, _ := splitExtension(name)
	open := func() (io.ReadCloser, error) { return os.Open(path) }
	return Source{Name: path, SessionID: filepath.ToSlash(stem), Open: open, isFile: true}
}

// requireDistinctFiles refuses two paths of one file, and a file beside its compressed copy.
func requireDistinctFiles(sources []Source) error {
	const errorLayout = "%s and %s are the same file or its gzip copy, whose rows would be stored twice; pass only one"
	pathsByName, pathsByFile := map[string]string{}, map[os.FileInfo]string{}
	filesBySizeAndTime := map[[2]int64][]os.FileInfo{}
	for _, source := range sources {
		info, err := os.Stat(source.Name)
		if !source.isFile || err != nil {
			continue // Open reports the error.
		}
		stem, extension := splitExtension(filepath.Clean(source.Name))
		if other, isRepeated := pathsByName[stem+extension]; isRepeated {
			return fmt.Errorf(errorLayout, other, source.Name)
		}
		key := [2]int64{info.Size(), info.ModTime().UnixNano()}
		for _, other := range filesBySizeAndTime[key] {
			if os.SameFile(other, info) {
				return fmt.Errorf(errorLayout, pathsByFile[other], source.Name)
			}
		}
		pathsByName[stem+extension], pathsByFile[info] = source.Name, source.Name
		filesBySizeAndTime[key] = append(filesBySizeAndTime[key], info)
	}
	return nil
}

// SourcePatterns describes the files that are imported from a directory.
const SourcePatterns = "*.jsonl, *.ndjson or *.json, each also with .gz"

// FindSources returns the files among paths, and the files below the directories among them that match
// SourcePatterns. A session ID is the file's name, or its path within the directory, without the extension.
func FindSources(paths []string) (sources []Source, skippedPaths []string, _ error) {
	for _, root := range paths {
		info, err := os.Stat(root)
		if err != nil {
			return nil, nil, err
		}
		if !info.IsDir() {
			sources = append(sources, newFileSource(root, filepath.Base(root)))
			continue
		}
		previousCount := len(sources)
		// The trailing separator makes WalkDir follow a root that is a symbolic link.
		err = filepath.WalkDir(root+string(filepath.Separator), func(path string, entry fs.DirEntry, err error) error {
			if err != nil || entry.IsDir() {
				return err
			}
			_, extension := splitExtension(path)
			if extension != ".jsonl" && extension != ".ndjson" && extension != ".json" {
				skippedPaths = append(skippedPaths, path)
				return nil
			}
			name, err := filepath.Rel(root, path)
			source := newFileSource(path, name)
			source.isInDirectory = true
			sources = append(sources, source)
			return err
		})
		if err == nil && len(sources) == previousCount {
			err = errors.New("no file is named " + SourcePatterns)
		}
		if err != nil {
			return nil, nil, fmt.Errorf("directory %s: %w", root, err)
		}
		sortNumerically(sources[previousCount:])
	}
	return sources, skippedPaths, nil
}

// sortNumerically puts part-2 before part-10, because the order of files is the order of their rows.
func sortNumerically(sources []Source) {
	digits := regexp.MustCompile(`\d+`)
	padNumber := func(number string) string { return fmt.Sprintf("%020s", number) }
	keys := make(map[string]string, len(sources))
	for _, source := range sources {
		keys[source.Name] = digits.ReplaceAllStringFunc(source.SessionID, padNumber)
	}
	slices.SortStableFunc(sources, func(a, b Source) int { return strings.Compare(keys[a.Name], keys[b.Name]) })
}
