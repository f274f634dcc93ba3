package main

import (
	"cmp"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
)

// defaultFlags applies, by directory, to a test without flags. A scenario gets 10 seeds instead of 3: some
// catch their bug in only a part of the seeds, and every source change gives each seed another schedule.
var defaultFlags = map[string]string{"test/simulation": "-seeds 200"}

// runWithOverlay calls run with the path of a temporary file for the go command's -overlay flag.
func runWithOverlay(planted bug, run func(overlayPath string) error) error {
	directory, err := os.MkdirTemp("", "qcommit-planted-bug-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(directory)
	overlayPath := filepath.Join(directory, "overlay.json")
	if err = writeOverlay(planted, overlayPath); err == nil {
		err = run(overlayPath)
	}
	if err != nil {
		return fmt.Errorf("%s: %w", planted.name, err)
	}
	return nil
}

// writeOverlay writes overlayPath, and the edited files beside it.
func writeOverlay(planted bug, overlayPath string) error {
	contents, err := planted.applyEdits(os.DirFS("."))
	if err != nil {
		return err
	}
	replacements := map[string]string{}
	for file, content := range contents {
		// A test that builds a binary has another working directory.
		path, err := filepath.Abs(file)
		if err != nil {
			return err
		}
		replacements[path] = filepath.Join(filepath.Dir(overlayPath), strings.ReplaceAll(file, "/", "-"))
		if err := os.WriteFile(replacements[path], []byte(content), 0o600); err != nil {
			return err
		}
	}
	overlay, err := json.Marshal(map[string]any{"Replace": replacements})
	if err != nil {
		return err
	}
	return os.WriteFile(overlayPath, overlay, 0o600)
}

// runGo passes overlayPath, which may be empty, in GOFLAGS. It then also applies to binaries that a test builds.
func runGo(overlayPath string, arguments ...string) (string, error) {
	command := exec.Command("go", arguments...)
	command.Env = append(os.Environ(), "GOFLAGS="+os.Getenv("GOFLAGS")+" -overlay="+overlayPath)
	output, err := command.CombinedOutput()
	return string(output), err
}

func runTest(overlayPath string, named test) (string, error) {
	arguments := []string{
		"test", "./" + named.directory, "-vet=off", "-count=1", "-failfast", "-run=^" + named.name + "$",
	}
	flags := strings.Fields(cmp.Or(named.flags, defaultFlags[named.directory]))
	return runGo(overlayPath, append(arguments, flags...)...)
}
