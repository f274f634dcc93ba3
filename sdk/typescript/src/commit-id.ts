// The IDs of one millisecond share their time and their random part.
let prefix = "";
let prefixTime: number | undefined;
let sequence = 0;

/**
 * Returns a unique commit ID that holds its creation time, so that a node refuses it after the deduplication window.
 */
export function createCommitId(): string {
  const now = Date.now();
  if (now !== prefixTime) {
    prefixTime = now;
    // A page without HTTPS has no crypto.randomUUID.
    const randomPart = Buffer.from(crypto.getRandomValues(new Uint8Array(16))).toString("hex");
    prefix = `qc1-${(now * 1000).toString(16).padStart(14, "0")}-${randomPart}-`;
    sequence = 0;
  }
  return prefix + String(sequence++);
}
