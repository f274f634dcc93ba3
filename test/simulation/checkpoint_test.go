package simulation

import (
	"slices"
	"strings"
	"testing"
	"time"
)

func (m *machine) listIndexFiles() []string {
	return slices.DeleteFunc(m.disk.ListFiles(), func(name string) bool { return !strings.HasPrefix(name, "index/") })
}

// A replica restarts from its last durable checkpoint, whose index files the bucket may have collected.
func TestIndexFilesStayUntilNextCheckpointIsDurable(t *testing.T) {
	runScenario(t, useShortErasure, func(s *scenario) {
		s.waitForInitialSplits()
		s.commitToAllSessions()
		s.requireFlush()
		s.sleep(30 * time.Second)
		checkpointFiles := s.b.listIndexFiles()
		s.b.isLogSyncStalled = true
		s.deleteSession(0)
		s.sleep(30 * time.Second)
		files := s.b.listIndexFiles()
		if slices.Equal(files, checkpointFiles) {
			s.fail("B has opened no new index file")
		}
		for _, name := range checkpointFiles {
			if !slices.Contains(files, name) {
				s.fail("B has removed %s, which its last durable checkpoint needs", name)
			}
		}
		s.b.isLogSyncStalled = false
	})
}
