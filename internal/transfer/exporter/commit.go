package exporter

import "github.com/qcommit/qcommit/internal/storage/format"

// WriteCommit writes the line of one commit that does not come from a bucket.
func WriteCommit(output Output, sessionID string, commit format.Commit) error {
	var single chunk
	single.addCommit(sessionID, commit)
	if err := single.encodeLines(false); err != nil {
		return err
	}
	return output.WriteLines(sessionID, single.sessions[0].lines)
}
