package session

import (
	"github.com/qcommit/qcommit/internal/api/backend"
	"github.com/qcommit/qcommit/internal/storage/format"
	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

// errNotFinalized is not UNAVAILABLE, which SDKs would retry until their timeout.
var errNotFinalized = backend.NewInvalidArgumentError(
	"this request needs the cluster's format version 5; upgrade every node, and run qcommit upgrade finalize")

// setExtensions stores in r the extensions that its session has after write. head is the session's before write. Every
// change of an extension passes here, so that none is written before the cluster is finalized.
func (e *Evaluator) setExtensions(write Request, head format.Head, r *Record) *pb.Error {
	r.Extensions = ""
	if write.IsDelete {
		return nil
	}
	r.Extensions = head.Extensions
	for _, edit := range write.ExtensionEdits {
		r.Extensions = r.Extensions.WithValue(format.ExtensionTag(edit.Tag), edit.Value)
	}
	if r.Extensions != head.Extensions && !e.state.AreExtensionsEnabled() {
		return errNotFinalized
	}
	return nil
}
