package daemon

import (
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
)

var (
	// nodeEntryPattern matches the entries of a data directory that only a node creates.
	nodeEntryPattern = regexp.MustCompile(`^(cluster-map|(retired|flushed|abandoned|diverged)-wal)-[0-9a-f]{16}`)
	// reservedEntryPattern matches the entries that a node can delete, or whose content it can delete.
	reservedEntryPattern = regexp.MustCompile(`^(backlog|cache|index|wal|reserve(\.tmp)?|(retired|flushed)-wal-.+)$`)
)

// checkDataDirectory refuses a directory that no node has used, if a node could delete one of its files.
func checkDataDirectory(path string) error {
	// Opening the directory creates it if it is missing, and reports any other error.
	entries, _ := os.ReadDir(path)
	if slices.ContainsFunc(entries, func(e os.DirEntry) bool { return nodeEntryPattern.MatchString(e.Name()) }) {
		return nil
	}
	if _, err := os.Stat(filepath.Join(path, "wal", "control")); err == nil {
		return nil
	}
	for _, entry := range entries {
		if name := findForeignFile(path, entry.Name()); name != "" {
			return fmt.Errorf(
				"%q is not a node's data directory, and a node would delete %q; use a new or empty directory",
				path, filepath.Join(path, name))
		}
	}
	return nil
}

// findForeignFile returns "", or a relative path at or below entryName that a node could delete.
func findForeignFile(directory, entryName string) string {
	if !reservedEntryPattern.MatchString(entryName) {
		return ""
	}
	files, err := os.ReadDir(filepath.Join(directory, entryName))
	if err != nil {
		return entryName
	}
	for _, file := range files {
		// An interrupted first start can leave the temporary control file.
		if name := filepath.Join(entryName, file.Name()); name != filepath.Join("wal", "control.tmp") {
			return name
		}
	}
	return ""
}
