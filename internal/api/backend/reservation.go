package backend

import "context"

const (
	// PageSize is the decoded size at which a read page ends, after a whole commit.
	PageSize = 4 << 20
	// MessageOverhead counts toward PageSize, so that empty messages fill a page too.
	MessageOverhead = 32
	// estimateMargin allows for the difference between the stored size of commits and their size in a page.
	estimateMargin = 256 << 10
	// commitOverhead is the memory of the records that describe one commit while its page is built.
	commitOverhead = 256
	// MaxUnreservedOverhead is the difference between a page's memory and its reservation that is not worth a change.
	MaxUnreservedOverhead = 64 << 10
)

// ReadReservation accounts for the memory of one read response.
type ReadReservation interface {
	// Reserve raises the reservation to size bytes, of which the page takes at least minSize. It compares minSize
	// with size_limit, and does not block.
	Reserve(size, minSize int) error
}

type readReservationKey struct{}

// WithReadReservation returns a context whose ReserveReadMemory calls go to reservation.
func WithReadReservation(ctx context.Context, reservation ReadReservation) context.Context {
	return context.WithValue(ctx, readReservationKey{}, reservation)
}

// ReserveReadMemory is called by Backend.Read with the decoded size of its page, before it decodes
// the page. It does not block. Read returns a non-nil error unchanged; the server then waits for
// the memory and repeats the read.
func ReserveReadMemory(ctx context.Context, size int) error {
	if reservation, ok := ctx.Value(readReservationKey{}).(ReadReservation); ok {
		return reservation.Reserve(size, size)
	}
	return nil
}

// ReserveLoadMemory is ReserveReadMemory for the stored commits of a page, which Backend.Read is about to load. Of
// their size, requestedSize is known to be within the requested range.
func ReserveLoadMemory(ctx context.Context, size, requestedSize int) error {
	if reservation, ok := ctx.Value(readReservationKey{}).(ReadReservation); ok {
		return reservation.Reserve(size, min(requestedSize, PageSize)-estimateMargin)
	}
	return nil
}

// ReserveCommitRecords follows the reservation of a page of size bytes, before Backend.Read lists at most commitCount
// commits for it. The records of tiny commits take several times the size of their page.
func ReserveCommitRecords(ctx context.Context, size, commitCount int) error {
	recordsSize := commitOverhead * commitCount
	if recordsSize <= size+MaxUnreservedOverhead {
		return nil
	}
	if reservation, ok := ctx.Value(readReservationKey{}).(ReadReservation); ok {
		return reservation.Reserve(recordsSize, 0)
	}
	return nil
}
