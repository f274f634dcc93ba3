package frontend

import (
	"strings"
	"testing"
)

func TestStreamsAndReadsTakeTurns(t *testing.T) {
	q := &sendQueue{maxSenderCount: 1}
	for range 4 {
		q.addRead(new(query))
	}
	for range 2*readWork + 1 {
		q.addStream(new(Stream))
	}
	q.reserveSenders()
	q.addStream(new(Stream)) // This one is not published.
	order := ""
	for s, read := q.takeWork(); s != nil || read != nil; s, read = q.takeWork() {
		if s != nil {
			order += "s"
		} else {
			order += "r"
		}
	}
	expected := strings.Repeat(strings.Repeat("s", readWork)+"r", 2) + "srr"
	if order != expected || q.senderCount != 0 {
		t.Errorf("the order is %s and %d senders remain, expected %s and none", order, q.senderCount, expected)
	}
}

func TestReadsDoNotAccumulateBehindAnEndlessQueueOfSends(t *testing.T) {
	const readCount, commitsPerRead = 100, 5
	q := &sendQueue{maxSenderCount: 1}
	q.addStream(new(Stream))
	for range readCount {
		q.addRead(new(query))
		// The senders have time for one response to each request, and a stream is sent again as soon as it was taken.
		for range commitsPerRead + 1 {
			q.reserveSenders()
			if s, _ := q.takeWork(); s != nil {
				q.addStream(s)
			}
		}
	}
	if waitingCount := q.reads.publishValues(); waitingCount != 0 {
		t.Errorf("%d of %d reads are waiting, expected none", waitingCount, readCount)
	}
}
