package session

import (
	"fmt"
	"testing"

	"github.com/qcommit/qcommit/internal/api/backend"
	"github.com/qcommit/qcommit/internal/storage/format"
	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

// memtableState is a partition that has only one memtable.
type memtableState struct {
	extensionState
	tables []*Memtable
}

func (s *memtableState) GetMemtables() []*Memtable { return s.tables }

func (s *memtableState) GetEpochBase() uint64 { return 1 << 39 }

func (s *memtableState) GetHead(_ string, key Key) (format.Head, error) {
	head, _ := s.tables[0].FindHead(key)
	return head, nil
}

// BenchmarkSmallCommit prepares, evaluates, encodes and applies commits of 40 bytes, as a leader does.
func BenchmarkSmallCommit(b *testing.B) {
	for _, variant := range []string{"commit ID without size", "commit ID", "sequence"} {
		b.Run(variant, func(b *testing.B) {
			state := &memtableState{tables: []*Memtable{NewMemtable(0, nil)}}
			state.isUnfinalized = variant == "commit ID without size"
			e, requests := NewEvaluator(state, 1<<24), make([]*pb.CommitRequest, 4096)
			var entry, commitID []byte
			var r Record
			var response ResponseStorage
			commit := func(request *pb.CommitRequest) {
				prepared, _ := backend.PrepareCommit(request)
				write := Request{Write: &prepared, Key: NewKey(request.SessionId)}
				now := prepared.CommitIDTime + testCommitTime
				if r = (Record{}); !e.EvaluateWrite(write, now, now, &r).IsAccepted() {
					b.Fatalf("%v was refused", request)
				}
				entry = AppendRecord(AppendListHeader(entry[:0], now), now, &r, write.SessionID, write.Payload)
				e.AddProposedWrite(write, &r)
				reader := NewRecordReader(entry, 0, true)
				reader.ReadRecord(&r)
				state.tables[0].AddRecord(1, &r, write.Key)
				e.RemoveAppliedWrites(1)
				e.FillResponse(&response, write, r.GetDedupRecord())
			}
			for index := range requests {
				requests[index] = &pb.CommitRequest{SessionId: fmt.Sprintf("tenant-7/turn/%08d", index)}
				commit(&pb.CommitRequest{SessionId: requests[index].SessionId, AcquireWriter: variant == "sequence"})
				requests[index].WriterEpoch = response.commit.WriterEpoch
				requests[index].Payload = append([]byte{1, 1, 40}, make([]byte, 40)...)
			}
			commitIDs := make([]string, b.N)
			for index := range commitIDs {
				commitID = fmt.Appendf(commitID[:0], "qc1-%014x-%024x", 1000+index, index)
				commitIDs[index] = string(commitID)
			}
			b.ReportAllocs()
			b.ResetTimer()
			for index := range b.N {
				request := requests[index%len(requests)]
				if request.WriterEpoch != 0 {
					request.Sequence++
				} else {
					request.CommitId = commitIDs[index]
				}
				commit(request)
			}
			b.ReportMetric(float64(len(entry)-9-len(r.SessionID)-len(r.Payload)), "overhead-bytes")
		})
	}
}
