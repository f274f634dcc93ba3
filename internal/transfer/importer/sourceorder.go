package importer

// sourceOrder lets a source that is read concurrently wait for all earlier ones, which may have the start of a session.
type sourceOrder struct {
	// previous is nil for the first source.
	previous *sourceOrder
	// finished is closed when all chunks of the source are queued. Only then may others read the fields.
	finished chan struct{}
	// hasUnreadEnd is set if the source may be an export whose last lines were not read.
	hasUnreadEnd bool
	// followsUnreadEnd is the result of waitForEarlierSources.
	followsUnreadEnd bool
}

func newSourceOrder(previous *sourceOrder) *sourceOrder {
	return &sourceOrder{previous: previous, finished: make(chan struct{})}
}

// waitForEarlierSources reports whether any of them has an unread end.
func (o *sourceOrder) waitForEarlierSources() bool {
	for ; o.previous != nil; o.previous = o.previous.previous {
		<-o.previous.finished
		o.followsUnreadEnd = o.followsUnreadEnd || o.previous.hasUnreadEnd || o.previous.followsUnreadEnd
	}
	return o.followsUnreadEnd
}
