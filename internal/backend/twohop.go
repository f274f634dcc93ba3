package backend

// Copy identifies a 2-hop commit that a client sent to a follower.
type Copy struct{ RequestID, SessionHash uint64 }

// CopyReceiver is a Backend that takes part in 2-hop commits.
type CopyReceiver interface {
	// SubmitCopies takes ownership of copies and of data, their encoding. It syncs data and then
	// delivers ReplicaAcks to sink. It drops copies that it cannot acknowledge.
	SubmitCopies(copies []Copy, data []byte, sink Sink)
}
