package backend

import "context"

// ReadReservation accounts for the memory of one read response.
type ReadReservation interface {
	// Reserve raises the reservation to size bytes. It does not block.
	Reserve(size int) error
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
		return reservation.Reserve(size)
	}
	return nil
}
