package importer

import (
	"fmt"
	"io"
	"strings"
	"testing"
)

func TestLargeArrayOfRowsIsStreamedInOrder(t *testing.T) {
	const sessionCount, rowCount = 2000, 30_000
	padding := strings.Repeat("x", 4000)
	reader, writer := io.Pipe()
	defer reader.Close()
	go func() {
		for index, separator := 0, "["; index < rowCount; index, separator = index+1, "," {
			fmt.Fprintf(writer, `%s{"s":%d,"n":%d,"text":"%s"}`,
				separator, index%sessionCount, index/sessionCount, padding)
		}
		fmt.Fprint(writer, "]")
		writer.Close()
	}()
	var progress Progress
	var emittedSize, emittedCount int64
	checkChunk := func(c *chunk) error {
		if bufferedSize := progress.ReadBytes.Load() - emittedSize; bufferedSize > maxRowBufferSize+1<<20 {
			return fmt.Errorf("%d bytes are buffered", bufferedSize)
		}
		for offset, message := range c.messages {
			expected := fmt.Sprintf(`{"s":%s,"n":%d,`, c.sessionID, int(c.firstIndex)+offset)
			if !strings.HasPrefix(string(message), expected) {
				return fmt.Errorf("message is %.30s; expected %s", message, expected)
			}
		}
		emittedSize += int64(c.size)
		emittedCount += int64(len(c.messages))
		return nil
	}
	p := newImporter(nil, Options{Format: FormatAuto, SessionField: "s"}).newParser(newSource("rows", ""), checkChunk)
	if err := p.parseSource(io.TeeReader(reader, byteCounter{&progress.ReadBytes})); err != nil {
		t.Fatal(err)
	}
	if err := p.rows.emitChunks(checkChunk); err != nil || emittedCount != rowCount {
		t.Errorf("emitted %d rows, error %v; expected %d", emittedCount, err, rowCount)
	}
}
