// Command plantedbugs shows that the tests can fail. It compiles each bug in through an overlay, which
// leaves the working tree unchanged, and requires that every test that the bug names passes without
// the bug and fails with it. scripts/planted-bugs runs it from the root of the repository.
//
// A bug is a file bugs/NAME.bug:
//
//	# A retry is evaluated as a new commit.
//	test test/simulation TestRandomFaults -seeds 20
//	file internal/partition/writer.go
//	- write.HasCommitID && !w.checkCommitID(write)
//	+ false
//
// Each "file" line starts one edit. The text of its "-" lines must occur exactly once, with any
// whitespace between its words. The text of its "+" lines, which may be absent, replaces it.
package main

import (
	"errors"
	"flag"
	"fmt"
	"log"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"
)

const (
	bugDirectory = "test/plantedbugs/bugs"
	bugExtension = ".bug"
)

func main() {
	log.SetFlags(0)
	isCheckOnly := flag.Bool("check", false, "check only that each bug applies, compiles and names existing tests")
	flag.Usage = func() {
		log.Print("Usage: scripts/planted-bugs [-check] [NAME...]")
		flag.PrintDefaults()
	}
	flag.Parse()
	bugs, err := loadBugs(flag.Args())
	if err != nil {
		log.Fatal(err)
	}
	if err := runInParallel(bugs, compileBug); err != nil {
		log.Fatal(err)
	}
	log.Printf("%d planted bugs apply and compile", len(bugs))
	if *isCheckOnly {
		return
	}
	if err := runInParallel(collectTests(bugs), requirePass); err != nil {
		log.Fatal(err)
	}
	if err := runInParallel(bugs, requireDetection); err != nil {
		log.Fatal(err)
	}
	log.Printf("all %d planted bugs were caught", len(bugs))
}

// loadBugs loads all bugs if names is empty.
func loadBugs(names []string) (bugs []bug, err error) {
	if len(names) == 0 {
		entries, err := os.ReadDir(bugDirectory)
		if err != nil {
			return nil, err
		}
		for _, entry := range entries {
			names = append(names, strings.TrimSuffix(entry.Name(), bugExtension))
		}
	}
	for _, name := range names {
		text, err := os.ReadFile(filepath.Join(bugDirectory, name+bugExtension))
		if err != nil {
			return nil, err
		}
		parsed, err := parseBug(name, string(text))
		if err != nil {
			return nil, fmt.Errorf("%s: %w", name, err)
		}
		bugs = append(bugs, parsed)
	}
	return bugs, nil
}

func collectTests(bugs []bug) (tests []test) {
	for _, planted := range bugs {
		for _, named := range planted.tests {
			if !slices.Contains(tests, named) {
				tests = append(tests, named)
			}
		}
	}
	return tests
}

// runInParallel calls run for every item, and joins the errors.
func runInParallel[T any](items []T, run func(T) error) error {
	var group errgroup.Group
	group.SetLimit(max(2, runtime.GOMAXPROCS(0)/2))
	errs := make([]error, len(items))
	for index, item := range items {
		group.Go(func() error {
			errs[index] = run(item)
			return nil
		})
	}
	_ = group.Wait() // errs has the errors
	return errors.Join(errs...)
}

func compileBug(planted bug) error {
	return runWithOverlay(planted, func(overlayPath string) error {
		for _, named := range planted.tests {
			if err := named.checkExistence(os.DirFS(".")); err != nil {
				return err
			}
		}
		arguments := []string{"build", "-o", os.DevNull}
		for _, change := range planted.edits {
			arguments = append(arguments, "./"+filepath.Dir(change.file))
		}
		if output, err := runGo(overlayPath, arguments...); err != nil {
			return fmt.Errorf("compile: %w\n%s", err, output)
		}
		return nil
	})
}

// requirePass rejects a test that fails without a bug, because it would seem to catch every bug.
func requirePass(named test) error {
	if output, err := runTest("", named); err != nil {
		return fmt.Errorf("%s fails without a planted bug: %w\n%s", named.name, err, output)
	}
	return nil
}

// requireDetection does not count a build error or a timeout of the test binary as a detection.
func requireDetection(planted bug) error {
	return runWithOverlay(planted, func(overlayPath string) error {
		for _, named := range planted.tests {
			start := time.Now()
			output, _ := runTest(overlayPath, named) // the output tells a failed test from other errors
			_, report, hasFailed := strings.Cut(output, "--- FAIL: "+named.name+" ")
			if !hasFailed {
				return fmt.Errorf("%s did not catch the bug:\n%.2000s", named.name, output)
			}
			_, report, _ = strings.Cut(report, "\n")
			log.Printf("%s: caught by %s in %v\n    %.240s",
				planted.name, named.name, time.Since(start).Round(time.Second),
				strings.Join(strings.Fields(report), " "))
		}
		return nil
	})
}
