package main

import (
	"fmt"
	"math"
	"strconv"
	"strings"
)

// byteSize is a pflag.Value for sizes such as "4GiB", "90MB" or "512".
type byteSize int64

// byteUnits is ordered so that no suffix is the end of a later one.
var byteUnits = []struct {
	suffix string
	size   int64
}{
	{"TiB", 1 << 40}, {"TB", 1e12}, {"GiB", 1 << 30}, {"GB", 1e9},
	{"MiB", 1 << 20}, {"MB", 1e6}, {"KiB", 1 << 10}, {"KB", 1e3}, {"B", 1},
}

// Set implements pflag.Value.
func (s *byteSize) Set(text string) error {
	number, unitSize := strings.ToUpper(text), int64(1)
	for _, unit := range byteUnits {
		if prefix, hasSuffix := strings.CutSuffix(number, strings.ToUpper(unit.suffix)); hasSuffix {
			number, unitSize = prefix, unit.size
			break
		}
	}
	value, err := strconv.ParseFloat(strings.TrimSpace(number), 64)
	value *= float64(unitSize)
	if isInRange := value >= 0 && value < math.MaxInt64; err != nil || !isInRange {
		return fmt.Errorf("%q is not a size: expected a non-negative number and a unit, such as 512MiB, 4GiB or 90MB",
			text)
	}
	*s = byteSize(math.Round(value))
	return nil
}

// String implements pflag.Value. It uses the largest unit that divides the size.
func (s *byteSize) String() string {
	for _, unit := range byteUnits {
		if *s != 0 && int64(*s)%unit.size == 0 {
			return fmt.Sprintf("%d%s", int64(*s)/unit.size, unit.suffix)
		}
	}
	return "0"
}

// Type implements pflag.Value.
func (*byteSize) Type() string { return "size" }
