//go:build linux

package scale

import (
	"fmt"
	"os"
	"slices"
	"strconv"
	"strings"
	"time"
)

const (
	usagePeriod = 5 * time.Second
	// clockTicksPerSecond is the unit of the times in /proc/PID/stat.
	clockTicksPerSecond = 100
)

// processUsage holds one process's figures from /proc.
type processUsage struct{ cpuSeconds, residentMiB, privateMiB, socketCount float64 }

func readProcessUsage(pid int) (usage processUsage) {
	readFields := func(name string, indexes ...int) (sum float64) {
		content, _ := os.ReadFile(fmt.Sprintf("/proc/%d/%s", pid, name))
		for index, field := range strings.Fields(string(content)) {
			if value, err := strconv.ParseFloat(field, 64); err == nil && slices.Contains(indexes, index) {
				sum += value
			}
		}
		return sum
	}
	pageMiB := float64(os.Getpagesize()) / (1 << 20)
	usage.cpuSeconds = readFields("stat", 13, 14) / clockTicksPerSecond
	usage.residentMiB = readFields("statm", 1) * pageMiB
	usage.privateMiB = usage.residentMiB - readFields("statm", 2)*pageMiB
	descriptors, _ := os.ReadDir(fmt.Sprintf("/proc/%d/fd", pid))
	for _, descriptor := range descriptors {
		target, _ := os.Readlink(fmt.Sprintf("/proc/%d/fd/%s", pid, descriptor.Name()))
		if strings.HasPrefix(target, "socket:") {
			usage.socketCount++
		}
	}
	return usage
}

// logResourceUsage measures all nodes for usagePeriod.
func (s *scaleTest) logResourceUsage(name, controllerAddress string) {
	s.Helper()
	nodes := s.cluster.Nodes
	before, startTimes := make([]processUsage, len(nodes)), make([]time.Time, len(nodes))
	for index, node := range nodes {
		before[index], startTimes[index] = readProcessUsage(node.PID()), time.Now()
	}
	time.Sleep(usagePeriod)
	labels := []string{"% of a core", "MiB resident", "MiB private", "sockets"}
	columns := make([][]float64, len(labels))
	var controller []float64
	for index, node := range nodes {
		usage := readProcessUsage(node.PID())
		row := []float64{
			100 * (usage.cpuSeconds - before[index].cpuSeconds) / time.Since(startTimes[index]).Seconds(),
			usage.residentMiB, usage.privateMiB, usage.socketCount,
		}
		if node.GRPCAddress == controllerAddress {
			controller = row
			continue
		}
		for column, value := range row {
			columns[column] = append(columns[column], value)
		}
	}
	for column, values := range columns {
		var sum float64
		for _, value := range values {
			sum += value
		}
		s.Logf("%s, %s: mean %.2f, maximum %.1f, controller leader %.1f",
			name, labels[column], sum/float64(len(values)), slices.Max(values), controller[column])
	}
}
