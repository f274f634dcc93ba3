package simulation

import (
	"bytes"
	"cmp"
	"errors"
	"testing"
	"time"

	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

func useMetadata(s *settings) { s.usesMetadata, s.oldBinaryProbability = true, 0 }

// newRename returns a commit without messages that gives the first session new metadata.
func (s *scenario) newRename() writeRequest {
	return writeRequest{commit: &pb.CommitRequest{
		SessionId: s.sessions[0].id, CommitId: s.generateCommitID(), Metadata: s.drawMetadata(),
	}}
}

func (s *scenario) requireMetadataOf(expected writeRequest) {
	s.waitUntil("a stat", func() error {
		response, err := s.statSession(expected.getSessionID(), 1)
		if err == nil && !bytes.Equal(response.Metadata, expected.commit.Metadata) {
			s.fail("the metadata is %q, expected %q", response.Metadata, expected.commit.Metadata)
		}
		return err
	})
}

// Some of the appends are proposed between the proposal of a seal and its application.
func TestAppendsKeepMetadataAcrossFlushes(t *testing.T) {
	runScenario(t, func(s *settings) {
		useMetadata(s)
		s.MaxProposalCount = 16
	}, func(s *scenario) {
		rename := s.newRename()
		s.requireWrite(rename)
		isFlushing := true
		s.main.Go(func() {
			s.requireFlush()
			s.requireFlush()
			isFlushing = false
		})
		for ; isFlushing; s.sleep(2 * time.Millisecond) {
			s.submitToLeader(s.newAppend(rename.getSessionID()))
		}
		s.sleep(time.Second)
		s.requireMetadataOf(rename)
		s.loseAllPower()
		s.requireMetadataOf(rename)
	})
}

func TestMetadataIsReadFromSpilledMemtables(t *testing.T) {
	runScenario(t, func(s *settings) {
		useMetadata(s)
		s.FlushInterval, s.SpillDelay = time.Second, time.Millisecond
	}, func(s *scenario) {
		s.store.outageCount++
		for range 3 {
			rename := s.newRename()
			for _, request := range []writeRequest{rename, s.newAppend(rename.getSessionID())} {
				s.requireWrite(request)
				s.sleep(3 * time.Second)
				s.requireMetadataOf(rename)
			}
		}
		if s.eventCounts["spill table"] == 0 {
			s.fail("no memtable was spilled")
		}
		s.store.outageCount--
	})
}

func TestReplacedMetadataIsErased(t *testing.T) {
	for name, configure := range map[string]func(*settings){
		"merge": func(*settings) {},
		"purge": func(s *settings) { s.Layout.FullRunWeight = 1 },
		// With this deadline, a flush stores its deduplication section in the file of its session table.
		"shared index file": func(s *settings) { s.EraseDeadline, s.DedupWindow = time.Hour, time.Minute },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			_, err := runScriptWithin(3*time.Hour, *firstSeed, getLogOutput(), func(sim *simulatedCluster) {
				useMetadata(&sim.settings)
				sim.settings.EraseDeadline, sim.settings.FlushInterval = time.Minute, 5*time.Second
				configure(&sim.settings)
				sim.startCluster()
				(&scenario{client: sim.newClient()}).checkErasureOfReplacedMetadata()
			})
			if err != nil {
				t.Fatal(err)
			}
		})
	}
}

func (s *scenario) checkErasureOfReplacedMetadata() {
	s.sleep(time.Minute) // The first splits would also rewrite the index.
	s.commitToAllSessions()
	s.requireWrite(s.newRename())
	s.requireFlush()
	rename := s.newRename()
	s.requireWrite(rename)
	removed, deadline := s.collectRemovals(), s.scheduler.Elapsed()+s.settings.EraseDeadline
	err := s.findRemovedBytes(removed, deadline)
	if err == nil {
		s.fail("the search does not find the metadata before its erasure")
	}
	for ; err != nil && s.scheduler.Elapsed() < deadline; err = s.findRemovedBytes(removed, deadline) {
		s.sleep(s.settings.EraseDeadline / erasureCheckCount)
	}
	if err != nil {
		s.fail("erasure: %w", err)
	}
	s.requireMetadataOf(rename)
}

func TestReplayDoesNotChangeNewerMetadata(t *testing.T) {
	runScenario(t, func(s *settings) {
		useMetadata(s)
		s.DedupWindow = 3 * time.Second
	}, func(s *scenario) {
		clearing, first, second := s.newRename(), s.newRename(), s.newRename()
		clearing.commit.CommitId, clearing.commit.Metadata = "clear-1", []byte{}
		first.commit.CommitId, second.commit.CommitId = "rename-1", "rename-2"
		s.requireWrite(clearing)
		for _, step := range []struct{ replayed, newer writeRequest }{{clearing, first}, {first, second}} {
			s.requireWrite(step.newer)
			// Until its deduplication record has expired, the request gets its first result.
			s.waitUntil("the refusal of a replay", func() error {
				s.commitToAllSessions()
				s.requireFlush()
				s.sleep(s.settings.DedupWindow)
				_, err := s.writeSession(step.replayed, workloadAttemptLimit)
				s.requireMetadataOf(step.newer)
				if isErrorCode(err, pb.ErrorCode_ERROR_CODE_COMMIT_ID_REUSED) {
					return nil
				}
				return cmp.Or(err, errors.New("the request succeeded"))
			})
		}
	})
}
