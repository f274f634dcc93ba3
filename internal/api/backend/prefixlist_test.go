package backend

import (
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
)

func TestPrefixListFindsEveryNestedMatch(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	generateText := func() (text string) {
		for range random.IntN(6) {
			text += string("ab/"[random.IntN(3)])
		}
		return text
	}
	for range 2000 {
		prefixes := make([]string, random.IntN(20))
		for index := range prefixes {
			prefixes[index] = generateText()
		}
		slices.Sort(prefixes)
		prefixes = slices.Compact(prefixes)
		list, sessionID := NewPrefixList(prefixes), generateText()
		var expected []int
		for index, prefix := range prefixes {
			if strings.HasPrefix(sessionID, prefix) {
				expected = append(expected, index)
			}
		}
		matches := slices.Sorted(list.IterateMatches(sessionID))
		roots := slices.DeleteFunc(list.ListRoots(),
			func(root string) bool { return !strings.HasPrefix(sessionID, root) })
		if !slices.Equal(matches, expected) || len(roots) != min(1, len(expected)) {
			t.Fatalf("%q matches %v and the roots %q of %q, expected %v", sessionID, matches, roots, prefixes, expected)
		}
	}
}
