package backend

import (
	"iter"
	"slices"
	"strings"
)

// PrefixList finds all of some prefixes that start a session ID.
type PrefixList struct {
	prefixes []string
	// parents has, for each prefix, the index of the longest other one that starts it, or -1.
	parents []int
}

// NewPrefixList requires sorted and distinct prefixes.
func NewPrefixList(prefixes []string) PrefixList {
	l := PrefixList{prefixes, make([]int, len(prefixes))}
	for index, prefix := range prefixes {
		l.parents[index] = l.findAncestor(index-1, prefix)
	}
	return l
}

func (l PrefixList) findAncestor(index int, text string) int {
	for index >= 0 && !strings.HasPrefix(text, l.prefixes[index]) {
		index = l.parents[index]
	}
	return index
}

// findLongestMatch relies on the order: each prefix of sessionID also starts the last entry that is not above it.
func (l PrefixList) findLongestMatch(sessionID string) int {
	index, isEqual := slices.BinarySearch(l.prefixes, sessionID)
	if isEqual {
		return index
	}
	return l.findAncestor(index-1, sessionID)
}

// HasMatch reports whether any prefix starts sessionID.
func (l PrefixList) HasMatch(sessionID string) bool { return l.findLongestMatch(sessionID) >= 0 }

// IterateMatches yields the index of each prefix that starts sessionID.
func (l PrefixList) IterateMatches(sessionID string) iter.Seq[int] {
	return func(yield func(int) bool) {
		for index := l.findLongestMatch(sessionID); index >= 0 && yield(index); {
			index = l.parents[index]
		}
	}
}

// ListRoots returns the prefixes that no other one starts. They select the same IDs, each once.
func (l PrefixList) ListRoots() (roots []string) {
	for index, prefix := range l.prefixes {
		if l.parents[index] < 0 {
			roots = append(roots, prefix)
		}
	}
	return roots
}
