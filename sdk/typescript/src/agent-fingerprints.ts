// Identifies the items that a run has read or added, in a form that is small enough for its RunState.
import { createHash } from "node:crypto";
import { CompactionSource, type SourceStart, subtractKeys } from "./agent-compaction.js";
import type { History } from "./agent-history.js";
import { decodeItem } from "./agent-items.js";
import { getCallId, getResultId } from "./agent-tool-calls.js";
import type { Message } from "./types.js";

export interface Fingerprint {
  start?: SourceStart;
  /** The number of consecutive items that the run has read, and their digest. */
  readCount: number;
  readDigest: string;
  /** The digest of the first of them. */
  firstDigest: string;
  /** One for each item that the run has added. Others can have appended between them. */
  addedDigests: string[];
  /** The run's calls whose results are not among the added items. */
  pendingIds: string[];
}

function computeDigest(messages: Message[]): string {
  const hash = createHash("sha256");
  for (const message of messages) hash.update(`${Buffer.byteLength(message)} `).update(message);
  return hash.digest().toString("base64url", 0, 16);
}

export function createFingerprint(source: CompactionSource): Fingerprint {
  const { readItems, addedItems } = source.splitItems();
  return {
    start: source.start,
    readCount: readItems.length,
    readDigest: computeDigest(readItems),
    firstDigest: computeDigest(readItems.slice(0, 1)),
    addedDigests: addedItems.map((message) => computeDigest([message])),
    pendingIds: [],
  };
}

/** Returns the fingerprint after its run has appended `messages`, in which the calls `pendingIds` have no result. */
export function extendFingerprint(base: Fingerprint, messages: Message[], pendingIds: string[] = []): Fingerprint {
  const resultIds = new Set(messages.map((message) => getResultId(decodeItem(Buffer.from(message)))));
  return {
    ...base,
    addedDigests: [...base.addedDigests, ...messages.map((message) => computeDigest([message]))],
    pendingIds: [...base.pendingIds.filter((callId) => !resultIds.has(callId)), ...pendingIds],
  };
}

/** Returns the items of `history` that `fingerprint` lacks, or undefined if `history` lacks one of its items. */
export function findUnreadMessages(fingerprint: Fingerprint, history: History): Buffer[] | undefined {
  const { start, readCount, readDigest, addedDigests, pendingIds } = fingerprint;
  const messages = new CompactionSource([], start).findConcurrentMessages(history);
  if (!messages || computeDigest(messages.slice(0, readCount)) !== readDigest) return undefined;
  const unread = subtractKeys(messages.slice(readCount), addedDigests, (message) => computeDigest([message]));
  if (readCount + addedDigests.length + unread.length !== messages.length) return undefined;
  // An earlier attempt to resume the run may have stored results. Each call has one, unless another run reuses its ID.
  const unreadItems = unread.map((message) => decodeItem(message));
  const ownIds = new Set<string | undefined>(pendingIds);
  for (const item of unreadItems) ownIds.delete(getCallId(item));
  return unread.filter((_, offset) => !ownIds.delete(getResultId(unreadItems[offset])));
}

/** Returns whether another run has compacted `history` since `fingerprint` was created. */
export function hasUnreadSummary({ firstDigest, addedDigests }: Fingerprint, history: History): boolean {
  const firstItem = history.messages.find((message) => decodeItem(message));
  if (!firstItem || decodeItem(firstItem)?.type !== "compaction") return false;
  return ![firstDigest, ...addedDigests].includes(computeDigest([firstItem]));
}
