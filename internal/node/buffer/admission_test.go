package buffer

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"
)

const (
	mebibyte   = 1 << 20
	commitSize = 15_500
	inflowRate = 46.5e6
	stepTime   = time.Millisecond
)

// simulation is a buffer whose partitions upload objects of up to 64 MiB in parallel, sharing
// drainRate unevenly. An object is released when its upload ends.
type simulation struct {
	controller *admissionController
	random     *rand.Rand
	limit      int64
	drainRate  float64
	now        time.Duration

	partitions    []simulatedPartition
	bufferedBytes int64
	drainedBytes  int64
	admittedBytes int64
	refusedCount  int
}

type simulatedPartition struct {
	waitingBytes, objectBytes int64
	uploadedBytes, weight     float64
	upload                    Upload
}

func newSimulation(limit int64, partitionCount int, drainRate float64, seed uint64) *simulation {
	return &simulation{
		controller: newAdmissionController(limit), random: rand.New(rand.NewPCG(seed, 0)), limit: limit,
		drainRate: drainRate, partitions: make([]simulatedPartition, partitionCount),
	}
}

func (s *simulation) getFill() float64 { return float64(s.bufferedBytes) / float64(s.limit) }

func (s *simulation) offerCommit(size int64, clientKey uint64) bool {
	retryAfter, ok := s.controller.Admit(s.now, size, 0, clientKey, 0)
	if ok != (retryAfter == 0) || retryAfter < 0 || retryAfter > maximumRetryDelay {
		panic(fmt.Sprintf("Admit returned retryAfter %v and ok %v", retryAfter, ok))
	}
	if !ok {
		s.refusedCount++
		return false
	}
	s.partitions[s.random.IntN(len(s.partitions))].waitingBytes += size
	s.bufferedBytes += size
	s.admittedBytes += size
	return true
}

func (s *simulation) advanceStep() {
	s.now += stepTime
	var totalWeight float64
	for index := range s.partitions {
		partition := &s.partitions[index]
		if partition.objectBytes == 0 && partition.waitingBytes >= 8*mebibyte {
			partition.objectBytes, partition.weight = min(partition.waitingBytes, 64*mebibyte), 1+s.random.Float64()/2
			partition.waitingBytes -= partition.objectBytes
			partition.upload = s.controller.StartUpload(s.now, partition.objectBytes)
		}
		totalWeight += partition.weight
	}
	needsUpdate := s.now%(100*time.Millisecond) == 0
	for index := range s.partitions {
		partition := &s.partitions[index]
		if partition.objectBytes == 0 {
			continue
		}
		partition.uploadedBytes += s.drainRate * stepTime.Seconds() * partition.weight / totalWeight
		if partition.uploadedBytes >= float64(partition.objectBytes) {
			s.bufferedBytes -= partition.objectBytes
			s.drainedBytes += partition.objectBytes
			s.controller.EndUpload(s.now, partition.upload, true)
			*partition, needsUpdate = simulatedPartition{waitingBytes: partition.waitingBytes}, true
		}
	}
	if needsUpdate {
		s.controller.Update(s.now, s.getFill(), s.drainedBytes)
	}
}

// runSecond offers inflowRate from clientCount clients and returns the admitted bytes.
func (s *simulation) runSecond(clientCount uint64) float64 {
	before := s.admittedBytes
	for range time.Second / stepTime {
		s.advanceStep()
		for range int(inflowRate) / 1000 / commitSize {
			s.offerCommit(commitSize, s.random.Uint64N(clientCount))
		}
	}
	return float64(s.admittedBytes - before)
}

func (s *simulation) runUntilThrottled(clientCount uint64) {
	for s.refusedCount == 0 {
		s.runSecond(clientCount)
	}
	for range 10 {
		s.runSecond(clientCount)
	}
}

func TestAdmittedRateOfDiskSizedBufferFollowsDrainRate(t *testing.T) {
	const limit = 500e9
	s := newSimulation(limit, 4, 0.6*inflowRate, 1)
	for index := range s.partitions {
		s.partitions[index].waitingBytes = 0.501 * limit / 4
		s.bufferedBytes += s.partitions[index].waitingBytes
	}
	for second := range 300 {
		if ratio := s.runSecond(10) / s.drainRate; second > 30 && (ratio < 0.8 || ratio > 1.2) {
			t.Fatalf("second %d admitted %.2f of the drain rate, expected 0.8 to 1.2", second, ratio)
		}
	}
}

func TestAdmittedRateFollowsDrainRate(t *testing.T) {
	for _, limit := range []int64{256 * mebibyte, 1024 * mebibyte, 4096 * mebibyte} {
		for _, partitionCount := range []int{1, 2, 6} {
			t.Run(fmt.Sprintf("%dMiB/%d_partitions", limit/mebibyte, partitionCount), func(t *testing.T) {
				t.Parallel()
				lowest, highest, highestFill := 10.0, 0.0, 0.0
				for seed := range uint64(3) {
					s := newSimulation(limit, partitionCount, 0.6*inflowRate, seed)
					s.runUntilThrottled(1 + 10*seed)
					for range 600 {
						ratio := s.runSecond(1+10*seed) / s.drainRate
						lowest, highest, highestFill = min(lowest, ratio), max(highest, ratio), max(highestFill,
							s.getFill())
					}
				}
				t.Logf("admitted/drain in [%.2f, %.2f], highest fill %.2f", lowest, highest, highestFill)
				if lowest < 0.8 || highest > 1.2 {
					t.Error("expected every second within [0.8, 1.2]")
				}
			})
		}
	}
}

// The client has one commit in flight, and after a refusal sends nothing for the second backoff of an SDK.
func TestClientThatBacksOffGetsTheDrainRate(t *testing.T) {
	const backoff, seconds = 100 * time.Millisecond, 60
	s := newSimulation(4096*mebibyte, 2, 0.6*inflowRate, 1)
	s.runUntilThrottled(1)
	initialBytes, retryTime := s.admittedBytes, s.now
	for range seconds * time.Second / stepTime {
		s.advanceStep()
		for s.now >= retryTime {
			if !s.offerCommit(commitSize, 0) {
				retryTime = s.now + backoff + backoff/4
			}
		}
	}
	ratio := float64(s.admittedBytes-initialBytes) / seconds / s.drainRate
	t.Logf("admitted/drain is %.2f", ratio)
	if ratio < 0.95 {
		t.Error("expected at least 0.95")
	}
}

func TestFastDrainRefusesNothing(t *testing.T) {
	s := newSimulation(256*mebibyte, 2, 3*inflowRate, 1)
	for range 60 {
		s.runSecond(8)
	}
	if s.refusedCount > 0 {
		t.Fatalf("refused %d commits, expected 0", s.refusedCount)
	}
}

func TestOutageFillsBufferAndRecovers(t *testing.T) {
	for _, healthySeconds := range []int{0, 30} {
		s := newSimulation(4096*mebibyte, 2, 3*inflowRate, 1)
		for range healthySeconds {
			s.runSecond(64)
		}
		s.drainRate = 0
		for s.refusedCount == 0 {
			s.runSecond(64)
		}
		if s.getFill() < 0.95 {
			t.Fatalf("first refusal at fill %.3f, expected at least 0.95", s.getFill())
		}
		for range 30 {
			s.runSecond(64)
		}
		if admitted := s.runSecond(64); admitted > commitSize || s.bufferedBytes > s.limit+commitSize {
			t.Fatalf("admitted %.0f bytes at fill %.4f, expected a full buffer to refuse", admitted, s.getFill())
		}
		s.drainRate = 3 * inflowRate
		for drainedBytes := s.drainedBytes; s.drainedBytes == drainedBytes; {
			s.advanceStep()
		}
		s.advanceStep()
		if !s.offerCommit(commitSize, 1) {
			t.Fatal("a commit was refused 1 ms after the first release")
		}
		s.runSecond(64) // the first objects are small, and the space they release limits this second
		for second := range 60 {
			if admitted := s.runSecond(64); admitted < 0.9*inflowRate {
				t.Fatalf("admitted %.0f bytes in second %d after the first release, expected the inflow",
					admitted, second)
			}
		}
	}
}

func TestLargeCommitIsNotStarved(t *testing.T) {
	s := newSimulation(256*mebibyte, 2, 0.6*inflowRate, 1)
	s.runUntilThrottled(8)
	for attempt := 1; !s.offerCommit(16*mebibyte, 99); attempt++ {
		if attempt == 5 {
			t.Fatalf("a 16 MiB commit was refused %d times", attempt)
		}
		s.runSecond(8)
	}
}

func TestLightClientIsServedBeforeHeavyClient(t *testing.T) {
	s := newSimulation(1024*mebibyte, 2, 0.6*inflowRate, 1)
	s.runUntilThrottled(1)
	for second := range 30 {
		s.runSecond(1)
		if !s.offerCommit(commitSize, 99) {
			t.Fatalf("the light client was refused in second %d", second)
		}
	}
}

func TestOneClientLeavesSpaceForOthers(t *testing.T) {
	s := newSimulation(256*mebibyte, 2, 0, 1)
	s.runUntilThrottled(1)
	if fill := s.getFill(); fill < 0.94 || fill > 0.96 || !s.offerCommit(commitSize, 99) {
		t.Fatalf("one client reached fill %.3f, expected 0.95 and space for another client", fill)
	}
}

func TestSessionAndQuorumLimits(t *testing.T) {
	for _, test := range []struct {
		name               string
		size, sessionBytes int64
		quorumFill         float64
		expected           bool
	}{
		{"session under its share", 100, 900, 0.5, true},
		{"session over its share", 101, 900, 0.5, false},
		{"session over its share below the throttling fill", 101, 900, 0.4, true},
		{"first commit larger than the share", 2000, 0, 0, true},
		{"follower almost full", 100, 0, 0.9, true},
		{"follower full", 100, 0, 1, false},
	} {
		_, ok := newAdmissionController(4000).Admit(0, test.size, test.sessionBytes, 1, test.quorumFill)
		if ok != test.expected {
			t.Errorf("%s: ok = %v, expected %v", test.name, ok, test.expected)
		}
	}
}

func TestEstimateIgnoresConcurrencyAndHungUpload(t *testing.T) {
	const size = 40 * mebibyte
	var e drainEstimator
	requireRate := func(now time.Duration) {
		t.Helper()
		if rate, isKnown := e.getRate(now); !isKnown || rate != 10*mebibyte {
			t.Fatalf("the rate is %.0f and isKnown is %v, expected 10 MiB/s", rate, isKnown)
		}
	}
	for _, upload := range []Upload{e.startUpload(0, size), e.startUpload(0, size), e.startUpload(0, size)} {
		e.endUpload(12*time.Second, upload, true)
		requireRate(12 * time.Second)
	}
	e.endUpload(30*time.Second, e.startUpload(12*time.Second, size), true)
	requireRate(30 * time.Second)
	e.endUpload(31*time.Second, e.startUpload(30*time.Second, size), false)
	if _, isKnown := e.getRate(31 * time.Second); isKnown {
		t.Fatal("the rate is known after a failed upload")
	}
}

func TestLateUploadLowersTheRateWhileOtherPartitionsDrain(t *testing.T) {
	var e drainEstimator
	e.endUpload(time.Second, e.startUpload(0, 10*mebibyte), true)
	e.startUpload(time.Second, 10*mebibyte)
	e.addRelease(10 * time.Second)
	if rate, isKnown := e.getRate(20 * time.Second); !isKnown || rate != mebibyte {
		t.Fatalf("the rate is %.0f and isKnown is %v, expected 1 MiB/s", rate, isKnown)
	}
}

func TestRateFollowsMovedLeadershipsAtOnce(t *testing.T) {
	c := newAdmissionController(1024 * mebibyte)
	c.SetLedShare(0, 0.25)
	c.EndUpload(time.Second, c.StartUpload(0, 10*mebibyte), true)
	c.CancelUpload(time.Second, c.StartUpload(time.Second, 10*mebibyte))
	for share, expected := range map[float64]float64{0.5: 20 * mebibyte, 0.125: 5 * mebibyte} {
		c.SetLedShare(time.Second, share)
		if rate, isKnown := c.drain.getRate(time.Second); !isKnown || rate != expected {
			t.Errorf("the rate at share %v is %.0f and isKnown is %v, expected %.0f", share, rate, isKnown, expected)
		}
	}
}
