import { type HashRange, maxHash, type Hashes } from "./routing.js";

/** Computes the XXH64 hash of a session ID. */
export type HashFunction = (sessionId: string) => bigint;

export const allHashes: HashRange = { firstHash: 0n, lastHash: maxHash };

/** A routing key determines the high 14 bits of a hash. */
const sessionBitMask = 2n ** 50n - 1n;

/** Returns the hashes that the sessions with `prefix` have in a cluster with routing keys. */
export function getKeyRange(hashId: HashFunction, prefix: string): HashRange {
  const endIndex = prefix.startsWith("{") ? prefix.indexOf("}") : -1;
  if (endIndex < 2) return allHashes;
  const lastHash = hashId(prefix.slice(1, endIndex)) | sessionBitMask;
  return { firstHash: lastHash - sessionBitMask, lastHash };
}

export function computeHashes(hashId: HashFunction, sessionId: string): Hashes {
  const hash = hashId(sessionId);
  const range = getKeyRange(hashId, sessionId);
  return { hash, keyedHash: range === allHashes ? hash : range.firstHash | (hash & sessionBitMask) };
}
