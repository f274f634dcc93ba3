package devcluster

import (
	"fmt"
	"strconv"
	"strings"
)

const maxCPUIndex = 1023

// ParseCPUList parses a list in taskset's format, such as "0-3,8". The empty string is no CPUs.
func ParseCPUList(list string) ([]int, error) {
	if list == "" {
		return nil, nil
	}
	var cpus []int
	for item := range strings.SplitSeq(list, ",") {
		firstText, lastText, isRange := strings.Cut(item, "-")
		if !isRange {
			lastText = firstText
		}
		first, firstError := strconv.Atoi(firstText)
		last, lastError := strconv.Atoi(lastText)
		if firstError != nil || lastError != nil || first > last || last > maxCPUIndex {
			return nil, fmt.Errorf("CPU list %q: expected indexes or ranges from 0 to %d, such as 0-3,8",
				list, maxCPUIndex)
		}
		for cpu := first; cpu <= last; cpu++ {
			cpus = append(cpus, cpu)
		}
	}
	return cpus, nil
}
