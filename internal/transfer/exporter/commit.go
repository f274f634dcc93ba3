package exporter

import (
	"bytes"
	"encoding/json"
	"fmt"

	"github.com/qcommit/qcommit/internal/api/unflushed"
	"github.com/qcommit/qcommit/internal/storage/format"
)

// WriteStep writes one line of qcommit extract.
func WriteStep(output Output, sessionID string, commit format.Commit, step unflushed.Step) error {
	var single chunk
	single.addCommit(sessionID, commit)
	if err := single.encodeLines(false); err != nil {
		return err
	}
	encodedStep, err := json.Marshal(step)
	if err != nil {
		return err
	}
	line := bytes.TrimSuffix(single.sessions[0].lines, []byte("}\n"))
	return output.WriteLines(sessionID, fmt.Appendf(line, `,"unflushed":%s}`+"\n", encodedStep))
}
