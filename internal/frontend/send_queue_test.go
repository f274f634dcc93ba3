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
	for range 2*sendsPerRead + 1 {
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
	expected := strings.Repeat(strings.Repeat("s", sendsPerRead)+"r", 2) + "srr"
	if order != expected || q.senderCount != 0 {
		t.Errorf("the order is %s and %d senders remain, expected %s and none", order, q.senderCount, expected)
	}
}
