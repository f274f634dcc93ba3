package exporter

import (
	"bytes"
	"fmt"

	"github.com/qcommit/qcommit/internal/storage/format"
)

// WriteCommit writes the line of one commit that does not come from a bucket. If the session has earlier live
// messages, the line has sessionFirstIndex, so that an import can distinguish missing messages from trimmed ones.
func WriteCommit(output Output, sessionID string, sessionFirstIndex uint64, commit format.Commit) error {
	var single chunk
	single.addCommit(sessionID, commit)
	if err := single.encodeLines(false); err != nil {
		return err
	}
	line := single.sessions[0].lines
	if sessionFirstIndex < commit.FirstIndex {
		line = fmt.Appendf(bytes.TrimSuffix(line, []byte("}\n")), `,"session_first_index":%d}`+"\n", sessionFirstIndex)
	}
	return output.WriteLines(sessionID, line)
}
