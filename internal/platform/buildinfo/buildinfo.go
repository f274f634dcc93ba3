// Package buildinfo identifies the running binary.
package buildinfo

import (
	"runtime/debug"
	"slices"
)

// release is the version of the source tree, and of the Python and TypeScript packages. It needs no build flag, so
// that every build has one.
const release = "0.6.0"

// linkedRevision is set with -ldflags -X by the Makefile and the Dockerfile.
var linkedRevision string

// GetRevision returns the Git commit of the source, or "" if the build did not record it.
func GetRevision() string {
	if linkedRevision != "" {
		return linkedRevision
	}
	return getBuildSetting("vcs.revision")
}

// GetVersion returns a semantic version, with the abbreviated revision as its build metadata.
func GetVersion() string {
	revision := GetRevision()
	if revision == "" {
		return release
	}
	return release + "+" + revision[:min(len(revision), 7)]
}

func getBuildSetting(key string) string {
	info, isAvailable := debug.ReadBuildInfo()
	if !isAvailable {
		return ""
	}
	index := slices.IndexFunc(info.Settings, func(setting debug.BuildSetting) bool { return setting.Key == key })
	if index < 0 {
		return ""
	}
	return info.Settings[index].Value
}
