const minBackoffMs = 50;
const maxBackoffMs = 1000;

/** Returns the delay after `failureCount` consecutive failures, which is 0 for none. */
export function getBackoffMs(failureCount: number): number {
  return failureCount === 0 ? 0 : addJitter(Math.min(minBackoffMs * 2 ** (failureCount - 1), maxBackoffMs));
}

export function addJitter(delayMs: number): number {
  return delayMs * (1 + Math.random() / 4);
}
