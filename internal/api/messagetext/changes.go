package messagetext

import (
	"fmt"

	"github.com/go-json-experiment/json/jsontext"

	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

// AppendChanges appends the JSON object of a page of a prefix watch.
func AppendChanges(text []byte, page *pb.WatchPrefixResponse) []byte {
	text = append(text, `{"changes":[`...)
	for index, change := range page.Changes {
		if index > 0 {
			text = append(text, ',')
		}
		text, _ = jsontext.AppendQuote(append(text, `{"session_id":`...), change.SessionId) // An ID is valid UTF-8.
		text = AppendTime(fmt.Appendf(text, `,"version":%d,"update_time":"`, change.Version), change.UpdateTime)
		text = fmt.Appendf(text, `","deleted":%t`, change.Deleted)
		if !change.Deleted {
			text = fmt.Appendf(text, `,"first_index":%d,"next_index":%d,"rewrite_version":%d,"closed":%t`,
				change.FirstIndex, change.NextIndex, change.RewriteVersion, change.Closed)
		}
		text = append(text, '}')
	}
	text, _ = jsontext.AppendQuote(append(text, `],"cursor":`...), page.Cursor) // So is a cursor.
	return fmt.Appendf(text, `,"deletes_missing":%t}`, page.DeletesMissing)
}
