package buildinfo

import (
	"os"
	"regexp"
	"testing"
)

func TestPackagesHaveVersionOfBinary(t *testing.T) {
	const npmVersion = `"name": "qcommit",\s+"version": "(.*)"`
	for path, pattern := range map[string]string{
		"sdk/python/pyproject.toml":        `(?m)^version = "(.*)"`,
		"sdk/typescript/package.json":      npmVersion,
		"sdk/typescript/package-lock.json": npmVersion,
		"package.json":                     npmVersion,
		"docs/typescript-sdk.md":           `qcommit-(.*)\.tgz`,
	} {
		data, err := os.ReadFile("../../../" + path)
		if err != nil {
			t.Fatal(err)
		}
		matches := regexp.MustCompile(pattern).FindAllStringSubmatch(string(data), -1)
		if len(matches) == 0 {
			t.Errorf("%s has no version", path)
		}
		for _, match := range matches {
			if match[1] != release {
				t.Errorf("%s has version %s; expected %s", path, match[1], release)
			}
		}
	}
}
