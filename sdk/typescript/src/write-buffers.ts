// The buffers for encoded batches, shared by the connections of a thread.

const bufferSize = 256 << 10;
const maxFreeCount = 16;
const freeBuffers: Buffer[] = [];

/** Returns an uninitialized buffer of at least `size` bytes. */
export function acquireBuffer(size: number): Buffer {
  if (size > bufferSize) return Buffer.allocUnsafe(size);
  return freeBuffers.pop() ?? Buffer.allocUnsafe(bufferSize);
}

export function releaseBuffer(buffer: Buffer): void {
  if (buffer.length === bufferSize && freeBuffers.length < maxFreeCount) freeBuffers.push(buffer);
}
