package buffer

const clientSlotBits = 8

// clientUsage estimates each client's share of the buffer in constant memory. Clients whose keys
// collide share a slot, and a release reduces all slots by the same factor.
type clientUsage struct {
	slots       [1 << clientSlotBits]float64
	totalBytes  float64
	activeCount int
}

func getSlotIndex(clientKey uint64) uint64 {
	const goldenRatio = 0x9e3779b97f4a7c15 // Fibonacci hashing spreads consecutive keys
	return clientKey * goldenRatio >> (64 - clientSlotBits)
}

func (u *clientUsage) getBytes(clientKey uint64) float64 { return u.slots[getSlotIndex(clientKey)] }

func (u *clientUsage) addBytes(clientKey uint64, size float64) {
	u.slots[getSlotIndex(clientKey)] += size
	u.totalBytes += size
}

// releaseBytes also caps the total at bufferedBytes, because a lost leadership reports no release.
func (u *clientUsage) releaseBytes(releasedBytes, bufferedBytes float64) {
	if u.totalBytes == 0 {
		return
	}
	remainingBytes := max(0, min(u.totalBytes-releasedBytes, bufferedBytes))
	factor := remainingBytes / u.totalBytes
	u.totalBytes, u.activeCount = remainingBytes, 0
	for index := range u.slots {
		u.slots[index] *= factor
		if u.slots[index] >= 1 {
			u.activeCount++
		}
	}
}

// isLight reports whether clientBytes is under half of the mean. Such a client is served first.
func (u *clientUsage) isLight(clientBytes float64) bool {
	return 2*clientBytes*float64(max(u.activeCount, 1)) < u.totalBytes
}
