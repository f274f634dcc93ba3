package commitcache

import (
	"fmt"
	"math/rand/v2"
	"testing"
)

func TestSessionTableMatchesAMap(t *testing.T) {
	table, model, random := newSessionTable(), map[sessionKey]uint32{}, rand.New(rand.NewPCG(1, 2))
	for step := range 200_000 {
		key := getSessionKey(fmt.Sprint(random.IntN(1 + step/4)))
		switch slot := table.findSlot(key); {
		case slot != model[key]:
			t.Fatalf("step %d finds slot %d, expected %d", step, slot, model[key])
		case slot == 0:
			model[key] = table.addSession(key)
		case random.IntN(3) == 0:
			table.removeSession(slot)
			delete(model, key)
		}
	}
	if count := int64(len(model)); table.countValues() != count || table.buckets.countValues() < count-1 {
		t.Errorf("%d sessions are in %d buckets, expected %d", table.countValues(), table.buckets.countValues(), count)
	}
}
