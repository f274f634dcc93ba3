package devcluster

import (
	"slices"
	"strings"
)

// OverrideFlags returns arguments without the flags that overrides sets, followed by overrides, because qcommit refuses
// a repeated flag. In arguments, no positional argument may follow a flag.
func OverrideFlags(arguments []string, overrides ...string) []string {
	var remaining []string
	isOverridden := false
	for _, argument := range arguments {
		if strings.HasPrefix(argument, "--") {
			name, _, _ := strings.Cut(argument, "=")
			isOverridden = slices.ContainsFunc(overrides, func(override string) bool {
				return override == name || strings.HasPrefix(override, name+"=")
			})
		}
		if !isOverridden {
			remaining = append(remaining, argument)
		}
	}
	return append(remaining, overrides...)
}
