package history

import (
	"slices"
	"testing"
)

func (b *builder) addSequence(sequence uint64, errorCode string, result Result, messages ...uint64) *Operation {
	return b.add(KindCommit, Request{WriterEpoch: 110, Sequence: sequence, Messages: messages}, errorCode, result)
}

func (b *builder) addAcquisition(version uint64) *Operation {
	return b.add(KindCommit, Request{AcquiresWriter: true}, "", Result{Version: version, WriterEpoch: 100 + version})
}

// addMissingStat returns at the time in milliseconds.
func (b *builder) addMissingStat(milliseconds int64) {
	b.add(KindStat, Request{}, errorNotFound, Result{}).Call = Call{CallTime: 1e6, ReturnTime: milliseconds * 1e6}
}

func TestCheckWriters(t *testing.T) {
	first := Result{Version: 11, NextIndex: 1}
	duplicate := Result{Version: 11, FirstIndex: 1, NextIndex: 1}
	// Each case continues a history whose only commit has acquired epoch 110 and set a TTL of 5 ms.
	for name, test := range map[string]struct {
		expected Property
		build    func(b *builder)
	}{
		"duplicate after an unknown outcome": {"", func(b *builder) {
			b.addSequence(2, errorGap, Result{Sequence: 1}, 2)
			b.addSequence(1, errorUnknown, Result{}, 1)
			b.addSequence(1, errorDuplicate, duplicate, 1)
			b.add(KindStat, Request{}, "",
				Result{Version: 11, NextIndex: 1, WriterEpoch: 110, Sequence: 1, TTLMilliseconds: 5})
		}},
		"duplicate of nothing": {PropertyLinearizability, func(b *builder) {
			b.addSequence(1, errorDuplicate, Result{Version: 10}, 1)
		}},
		"sequence applied twice": {PropertyDeduplication, func(b *builder) {
			b.addSequence(1, "", first, 1)
			b.addSequence(1, "", Result{Version: 12, FirstIndex: 1, NextIndex: 2}, 1)
		}},
		"gap applied": {PropertyLinearizability, func(b *builder) { b.addSequence(2, "", first, 1) }},
		"false gap":   {PropertyLinearizability, func(b *builder) { b.addSequence(1, errorGap, Result{Sequence: 1}) }},
		"fenced by an unknown acquisition": {"", func(b *builder) {
			b.addAcquisition(11).Error = errorUnknown
			b.addSequence(1, errorFenced, Result{}, 1)
		}},
		"falsely fenced": {PropertyLinearizability, func(b *builder) { b.addSequence(1, errorFenced, Result{}, 1) }},
		"fenced by a recovery": {"", func(b *builder) {
			b.add(KindRecovery, Request{}, "", Result{})
			b.addSequence(1, errorFenced, Result{}, 1)
		}},
		"fenced before a recovery": {PropertyLinearizability, func(b *builder) {
			b.addSequence(1, errorFenced, Result{}, 1)
			b.add(KindRecovery, Request{}, "", Result{})
		}},
		"epoch returns after a recovery": {PropertyLinearizability, func(b *builder) {
			b.add(KindRecovery, Request{}, "", Result{})
			b.addSequence(1, errorFenced, Result{}, 1)
			b.addSequence(1, "", first, 1)
		}},
		"replaced writer applied": {PropertyLinearizability, func(b *builder) {
			b.addAcquisition(11)
			b.addSequence(1, "", Result{Version: 12, NextIndex: 1}, 1)
		}},
		"writer recreates session": {PropertyLinearizability, func(b *builder) {
			b.addDelete()
			b.addSequence(1, "", first, 1)
		}},
		"epoch reused": {PropertyFencing, func(b *builder) {
			b.addDelete()
			b.addAcquisition(11).Result.WriterEpoch = 110
		}},
		"append after close": {PropertyLinearizability, func(b *builder) {
			b.addCommit(11, 0).Request.Closes = true
			b.addCommit(12, 0, 1)
		}},
		"read omits closed": {PropertyLinearizability, func(b *builder) {
			b.addCommit(11, 0).Request.Closes = true
			b.addRead(11, 0)
		}},
		"timely expiration": {"", func(b *builder) { b.addMissingStat(5) }},
		"early expiration":  {PropertyDurability, func(b *builder) { b.addMissingStat(4) }},
		"expiration ignores a later commit": {PropertyLinearizability, func(b *builder) {
			b.addCommit(11, 0).Call = Call{CallTime: 0.9e6, ReturnTime: 0.9e6}
			b.addMissingStat(5)
		}},
		"expiration of a removed TTL": {PropertyLinearizability, func(b *builder) {
			b.addCommit(11, 0).Request.TTLMilliseconds = new(uint64)
			b.addMissingStat(100)
		}},
	} {
		b := &builder{}
		b.addAcquisition(10).Request.TTLMilliseconds = new(uint64(5))
		test.build(b)
		violations := Check(b.operations, Options{})
		isReported := slices.ContainsFunc(violations, func(v Violation) bool { return v.Property == test.expected })
		if isReported != (test.expected != "") || test.expected == "" && len(violations) > 0 {
			t.Errorf("%s: got %v, expected the property %q", name, violations, test.expected)
		}
	}
}
