package backend

import "context"

// StoreWaitReservation is a ReadReservation that gives reads from the object store only a part of the memory.
type StoreWaitReservation interface {
	// StartStoreWait charges the reservation to that part. It does not block.
	StartStoreWait() error
}

// StartStoreWait is called by Backend.Read after ReserveLoadMemory, before it waits for the object store. Read treats
// an error like one of ReserveReadMemory.
func StartStoreWait(ctx context.Context) error {
	if reservation, ok := ctx.Value(readReservationKey{}).(StoreWaitReservation); ok {
		return reservation.StartStoreWait()
	}
	return nil
}
