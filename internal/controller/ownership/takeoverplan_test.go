package ownership

import (
	"strings"
	"testing"

	"github.com/qcommit/qcommit/internal/gen/formatpb"
	"github.com/qcommit/qcommit/internal/storage/format"
)

func TestRestoreWarnsOfQuarantinedObjects(t *testing.T) {
	key := format.ObjectID{Sequence: 7}.GetDataKey()
	damaged := &format.Manifest{Runs: []*formatpb.Run{{QuarantinedObjects: []*formatpb.QuarantinedObject{{Key: key}}}}}
	warnings := describeQuarantine([]*format.Manifest{{Runs: []*formatpb.Run{{}}}, damaged})
	if len(warnings) != 1 || !strings.Contains(warnings[0], key) {
		t.Errorf("the warnings are %q, expected one with %s", warnings, key)
	}
}
