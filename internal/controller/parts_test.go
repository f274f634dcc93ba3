package controller

import (
	"log/slog"
	"slices"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/qcommit/qcommit/internal/api/clustersettings"
	"github.com/qcommit/qcommit/internal/controller/clustermap"
	"github.com/qcommit/qcommit/internal/gen/controllerpb"
	"github.com/qcommit/qcommit/internal/objstore"
	"github.com/qcommit/qcommit/internal/objstore/memstore"
	"github.com/qcommit/qcommit/internal/partition"
	"github.com/qcommit/qcommit/internal/platform/disk"
	"github.com/qcommit/qcommit/internal/platform/memdisk"
	"github.com/qcommit/qcommit/internal/platform/sched"
)

const testEraseInterval = 10 * time.Second

// fakeAgent is the Agent and the clock around one part.
type fakeAgent struct {
	sched.Runtime
	now               time.Duration
	views             *viewStore
	reportedAddresses []string
}

func (a *fakeAgent) Elapsed() time.Duration               { return a.now }
func (a *fakeAgent) Now() time.Time                       { return time.Unix(0, 0).Add(a.now) }
func (a *fakeAgent) Uint64() uint64                       { return 0 }
func (a *fakeAgent) getEraseInterval() time.Duration      { return testEraseInterval }
func (a *fakeAgent) getReportInterval() time.Duration     { return time.Second }
func (a *fakeAgent) getUnreachableTimeout() time.Duration { return 3 * time.Second }
func (a *fakeAgent) findControllerLeader() string         { return a.views.view.Load().controllerAddress }

func (a *fakeAgent) sendReport(address string) {
	a.reportedAddresses = append(a.reportedAddresses, address)
}

func openViewStore(files disk.FS) *viewStore {
	options := &AgentOptions{Runtime: sched.NewSystemRuntime(), FS: files, Logger: slog.New(slog.DiscardHandler)}
	return newViewStore(options, func() uint64 { return 1 }, prometheus.NewGauge(prometheus.GaugeOpts{}))
}

func TestReporterFollowsARedirectAndSearchesAgainAfterSilence(t *testing.T) {
	agent := &fakeAgent{now: time.Hour, views: openViewStore(memdisk.New(memdisk.Options{}).Mount())}
	r := reporter{runtime: agent, address: "self", seeds: []string{"seed"}, views: agent.views, agent: agent}
	r.sendReportIfDue(0)
	r.sendReportIfDue(0)
	r.handleReportReply("seed", &controllerpb.ReportReply{RedirectAddress: "leader"})
	r.sendReportIfDue(0)
	r.handleReportReply("leader", &controllerpb.ReportReply{HintEpoch: 1})
	for range 3 {
		agent.now += agent.getReportInterval()
		r.sendReportIfDue(0)
	}
	expected := []string{"seed", "leader", "leader", "leader", "seed"}
	if !slices.Equal(agent.reportedAddresses, expected) {
		t.Errorf("the reports went to %q, expected %q", agent.reportedAddresses, expected)
	}
}

type fixedLogBarrier bool

func (b fixedLogBarrier) Poll() bool { return bool(b) }

func TestRemovalStaysPendingForRunningTimeAndUntilTheCacheIsErased(t *testing.T) {
	for name, test := range map[string]struct {
		stepCount            int
		step, cacheDelay     time.Duration
		isLogLate, isPending bool
	}{
		"within the intervals": {stepCount: 11, step: time.Second, isPending: true},
		"after the intervals":  {stepCount: 13, step: time.Second},
		"suspended process":    {stepCount: 3, step: time.Hour, isPending: true},
		"late log":             {stepCount: 60, step: time.Second, isLogLate: true, isPending: true},
		"late cache":           {stepCount: 60, step: time.Second, cacheDelay: time.Minute, isPending: true},
	} {
		agent := &fakeAgent{now: time.Hour}
		erasure := localErasure{runtime: agent, intervals: agent}
		erasure.getCacheErasedUntil = func() time.Duration { return agent.now - test.cacheDelay }
		erasure.newLogBarrier = func() logBarrier { return fixedLogBarrier(!test.isLogLate) }
		report := partition.Report{OldestPendingErasure: agent.Now().UnixMicro()}
		erasure.observeRemovals([]replicaSnapshot{{partition: report}})
		for range test.stepCount {
			agent.now += test.step
			erasure.observeRemovals(nil)
		}
		if age := erasure.getPendingAge(agent.now, agent.Now()); (age > 0) != test.isPending {
			t.Errorf("%s: the pending age is %v, expected isPending %t", name, age, test.isPending)
		}
	}
}

func TestSettingsUploaderNeverWritesARevisionBelowThatOfTheBucket(t *testing.T) {
	store := memstore.New()
	uploader := settingsUploader{runtime: sched.NewSystemRuntime(), store: store}
	for index, revision := range []uint64{2, 1} {
		draft := new(clustermap.Map).NewDraft()
		draft.Groups = []*clustermap.Group{{FirstHash: GroupID, LastHash: GroupID}}
		draft.SetSettings(clustersettings.GetDefaults().ToProto(revision))
		state := &machineState{leaderTerm: uint64(index + 1), clusterMap: &draft.Map}
		if err := uploader.uploadSettings(t.Context(), state); err != nil {
			t.Fatal(err)
		}
		_, err := store.Get(t.Context(), getSettingsKey(revision), 0, objstore.WholeObject)
		if known := uploader.bucketSettings.Load().settings; known.Revision != 2 || (err == nil) != (revision == 2) {
			t.Errorf("revision %d: its GET returned %v, and the known revision is %d", revision, err, known.Revision)
		}
	}
}

// hourlyAgent has an erase interval of one hour.
type hourlyAgent struct{ *fakeAgent }

func (hourlyAgent) getEraseInterval() time.Duration { return time.Hour }

func TestRemovalStaysPendingForRestOfItsIntervalAfterRestart(t *testing.T) {
	for name, test := range map[string]struct{ clockChange, expected time.Duration }{
		"immediate restart": {0, 20 * time.Minute},
		"long downtime":     {5 * time.Hour, 20 * time.Minute},
		"clock set back":    {-30 * time.Minute, 50 * time.Minute},
	} {
		agent := &fakeAgent{now: time.Hour}
		newErasure := func() *localErasure {
			return &localErasure{
				runtime: agent, intervals: hourlyAgent{agent}, getCacheErasedUntil: agent.Elapsed,
				newLogBarrier: func() logBarrier { return fixedLogBarrier(true) },
			}
		}
		before, after := newErasure(), newErasure()
		before.observeRemovals([]replicaSnapshot{{partition: partition.Report{OldestPendingErasure: 1}}})
		for range 40 * 60 {
			agent.now += time.Second
			before.observeRemovals(nil)
		}
		value := before.encodePendingErasure()
		agent.now += test.clockChange
		startTime := agent.now
		for after.loadPendingErasure(value); len(after.removals) > 0; after.observeRemovals(nil) {
			agent.now += time.Second
		}
		if actual := agent.now - startTime; actual.Truncate(time.Minute) != test.expected {
			t.Errorf("%s: the removal was pending for %v after the restart, expected %v", name, actual, test.expected)
		}
	}
}

func TestErasureRecordAdvancesOneCleanIntervalAfterCheckpoint(t *testing.T) {
	node := &clustermap.Node{PendingErasureTime: 1}
	for index, expected := range []int64{1, 1, 1, 100, 200} {
		step := erasureStep{eraseInterval: time.Hour, wallTime: int64(1100 + 100*index), pendingAge: time.Millisecond}
		step.addErasureCheckpoint(node, 25*time.Minute)
		if node.PendingErasureTime != expected {
			t.Errorf("checkpoint %d: the record is %v, expected the time %d", index, node, expected)
		}
	}
}
