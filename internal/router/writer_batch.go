package router

import (
	"sync"

	"github.com/qcommit/qcommit/internal/api/backend"
	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

const (
	// maxWriterBatchSize bounds the bytes of the appends that share a commit.
	maxWriterBatchSize = 64 << 10
	// bufferedMessageOverhead counts toward a writer's buffer, so that empty messages fill it too.
	bufferedMessageOverhead = 64
)

// writerBatch is one commit of a Writer.
type writerBatch struct {
	writer *Writer
	// request is that of Writer.Commit. Without it, the batch has messages, which point into content.
	request   *pb.CommitRequest
	messages  [][]byte
	content   []byte
	weight    int64
	callbacks []func(*pb.CommitResponse, error)
	// complete is the callback of the batch's call. It survives recycling, so that a batch allocates no closure.
	complete func(*pb.CommitResponse, error)

	isCompleted bool
	response    *pb.CommitResponse
	err         error
}

var writerBatchPool sync.Pool

func newWriterBatch(w *Writer, request *pb.CommitRequest) *writerBatch {
	batch, isRecycled := writerBatchPool.Get().(*writerBatch)
	if !isRecycled {
		created := new(writerBatch)
		created.complete = func(response *pb.CommitResponse, err error) {
			created.writer.completeBatch(created, response, err)
		}
		batch = created
	}
	batch.writer, batch.request = w, request
	return batch
}

func getMessagesSize(messages [][]byte) (size int) {
	for _, message := range messages {
		size += len(message)
	}
	return size
}

// canTake reports whether an append of count messages with size bytes may join b, which is not sent yet.
func (b *writerBatch) canTake(size, count int) bool {
	return b.request == nil && len(b.content)+size <= maxWriterBatchSize &&
		len(b.messages)+count <= backend.MaxMessageCount
}

func (b *writerBatch) addMessages(messages [][]byte) {
	for _, message := range messages {
		b.content = append(b.content, message...)
		b.messages = append(b.messages, b.content[len(b.content)-len(message):])
	}
}

// newCall needs no validation, because the writer has validated each part of b.
func (b *writerBatch) newCall(sequence uint64) *call {
	w, request := b.writer, b.request
	if request == nil {
		request = &pb.CommitRequest{
			SessionId: w.sessionID, WriterEpoch: w.acquisition.WriterEpoch, Messages: b.messages,
		}
	}
	request.Sequence, request.OwnsEpoch = sequence, true
	call := w.router.newValidCommitCall(request)
	call.callback = b.complete
	if w.options.Timeout > 0 {
		call.request.TimeoutMs = getMillisecondsUntil(w.options.Timeout, 0)
	}
	return call
}

func (b *writerBatch) recycle() {
	if b.weight > maxPooledPayloadSize {
		return
	}
	clear(b.messages)
	clear(b.callbacks)
	*b = writerBatch{messages: b.messages[:0], content: b.content[:0], callbacks: b.callbacks[:0], complete: b.complete}
	writerBatchPool.Put(b)
}
