package summary

import (
	"cmp"
	"fmt"
	"os"
	"slices"
	"strconv"
	"strings"
)

// Fault is a disturbance of the cluster during a run.
type Fault struct {
	Name string `json:"name"`
	// NodeIndexes are the affected nodes, as indexes into bench.Report.Nodes. All others are survivors.
	NodeIndexes []int `json:"node_indexes"`
	// The fault was injected at StartUnixSeconds and undone at EndUnixSeconds.
	StartUnixSeconds float64 `json:"start_unix_s"`
	EndUnixSeconds   float64 `json:"end_unix_s"`
}

// String returns the fault as a line for ReadFaults.
func (f Fault) String() string {
	return fmt.Sprintf("%s %s %.3f %.3f", f.Name, f.formatNodes(), f.StartUnixSeconds, f.EndUnixSeconds)
}

func (f Fault) formatNodes() string {
	var indexes []string
	for _, index := range f.NodeIndexes {
		indexes = append(indexes, strconv.Itoa(index))
	}
	return cmp.Or(strings.Join(indexes, ","), "-")
}

// ReadFaults reads lines of the form "NAME NODES START END", and returns the faults sorted by start.
func ReadFaults(path string) ([]Fault, error) {
	content, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	var faults []Fault
	for index, line := range strings.Split(strings.TrimPrefix(string(content), "\ufeff"), "\n") {
		fields := strings.Fields(line)
		if len(fields) == 0 {
			continue
		}
		fault, err := parseFault(fields)
		if err != nil {
			return nil, fmt.Errorf("%s, line %d: %w", path, index+1, err)
		}
		faults = append(faults, fault)
	}
	slices.SortStableFunc(faults, func(a, b Fault) int { return cmp.Compare(a.StartUnixSeconds, b.StartUnixSeconds) })
	return faults, nil
}

func parseFault(fields []string) (Fault, error) {
	if len(fields) != 4 {
		return Fault{}, fmt.Errorf("found %d fields; expected NAME NODES START END", len(fields))
	}
	start, startError := strconv.ParseFloat(fields[2], 64)
	end, endError := strconv.ParseFloat(fields[3], 64)
	if startError != nil || endError != nil || !(start <= end) {
		return Fault{}, fmt.Errorf("START is %q and END is %q; expected ascending Unix seconds", fields[2], fields[3])
	}
	fault := Fault{Name: fields[0], StartUnixSeconds: start, EndUnixSeconds: end}
	if fields[1] == "-" {
		return fault, nil
	}
	for text := range strings.SplitSeq(fields[1], ",") {
		index, err := strconv.Atoi(text)
		if err != nil || index < 0 {
			return Fault{}, fmt.Errorf("NODES is %q; expected indexes such as 0,3, or -", fields[1])
		}
		fault.NodeIndexes = append(fault.NodeIndexes, index)
	}
	return fault, nil
}
