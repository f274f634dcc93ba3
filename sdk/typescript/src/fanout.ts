import type { Dispatcher } from "./dispatcher.js";
import { type HashRange, maxHash } from "./routing.js";
import type { ListOptions, RequestOptions, SessionList, SessionSummary } from "./types.js";
import { parseListCursor, recentCursorMarker } from "./validation.js";
import { getResult } from "./wire.js";

/** Computes the XXH64 hash of a session ID. */
export type HashFunction = (sessionId: string) => bigint;

/**
 * Calls `visit` concurrently until the calls have covered every hash once. `visit` covers a prefix of
 * its range, less than all of it after a split, and returns the last hash covered.
 */
async function visitPartitions(dispatcher: Dispatcher, visit: (range: HashRange) => Promise<bigint>): Promise<void> {
  const visitRange = async (range: HashRange): Promise<void> => {
    const visits = dispatcher.routes.findPartitions(range).map(async (partition) => {
      const firstHash = partition.firstHash > range.firstHash ? partition.firstHash : range.firstHash;
      const lastHash = partition.lastHash < range.lastHash ? partition.lastHash : range.lastHash;
      const coveredHash = await visit({ firstHash, lastHash });
      if (coveredHash >= lastHash) return;
      // Without the new bounds, the rest of a split range would be visited sequentially.
      dispatcher.refreshRoutes();
      await visitRange({ firstHash: coveredHash + 1n, lastHash });
    });
    await Promise.all(visits);
  };
  await visitRange({ firstHash: 0n, lastHash: maxHash });
}

export async function flushPartitions(dispatcher: Dispatcher, options: RequestOptions): Promise<void> {
  options = dispatcher.shareDeadline(options);
  await visitPartitions(dispatcher, async ({ firstHash }) => {
    const response = await dispatcher.execute({ flushPartition: { firstHash } }, { hash: firstHash }, options);
    return getResult(response, "flushPartition").lastHash;
  });
}

export async function listSessions(
  dispatcher: Dispatcher,
  hashId: HashFunction,
  options: ListOptions,
): Promise<SessionList> {
  const { prefix = "", limit = 1000 } = options;
  const isRecent = options.order === "recent";
  let cursor: string | undefined = parseListCursor(options.cursor ?? "", isRecent);
  let entries: Entry[] = [];
  const requestOptions = dispatcher.shareDeadline(options);
  while (cursor !== undefined && entries.length < limit) {
    const round: RoundOptions = { ...options, prefix, cursor, limit: limit - entries.length, minLimit: 0 };
    let page = await listAfterCursor(dispatcher, hashId, requestOptions, round);
    if (isRecent && page.cursor !== undefined && page.entries.length < limit) {
      // A page by recency is one round, because a session that changes between two would be in neither.
      page = await listAfterCursor(dispatcher, hashId, requestOptions, { ...round, minLimit: limit });
    }
    entries = entries.concat(page.entries);
    cursor = page.cursor;
    if (page.isShort || isRecent) break;
  }
  if (entries.length > limit) cursor = entries[limit - 1]?.cursor;
  if (isRecent && cursor !== undefined) cursor = recentCursorMarker + cursor;
  return { sessions: entries.slice(0, limit).map(({ session }) => session), cursor };
}

/**
 * Returns all sessions from `options.cursor` to the result's cursor, which it chooses for about `options.limit` of
 * them.
 * `isShort` is true if a partition has ended its scan there because of deleted sessions.
 */
async function listAfterCursor(
  dispatcher: Dispatcher,
  hashId: HashFunction,
  requestOptions: RequestOptions,
  options: RoundOptions,
): Promise<{ entries: Entry[]; cursor?: string; isShort: boolean }> {
  const { prefix, cursor: afterSessionId } = options;
  const entries: Entry[] = [];
  let lastEntry: { key: string; cursor: string; isShort: boolean } | undefined;
  await visitPartitions(dispatcher, async ({ firstHash, lastHash }) => {
    // IDs are spread evenly over the hashes, so a partition needs little more than its share.
    const share = (options.limit * Number(lastHash - firstHash)) / Number(maxHash);
    const limit = Math.min(Math.max(Math.floor(share + 4 * Math.sqrt(share)) + 8, options.minLimit), options.limit);
    const isRecent = options.order === "recent";
    const operation = { listPartition: { firstHash, prefix, afterSessionId, limit, acceptsShortPage: true, isRecent } };
    const page = getResult(await dispatcher.execute(operation, { hash: firstHash }, requestOptions), "listPartition");
    for (const { sortPrefix, ...session } of page.sessions) {
      // The partition can be wider than the range that this visit covers.
      const hash = hashId(session.sessionId);
      if (hash < firstHash || hash > lastHash) continue;
      const cursor = sortPrefix + session.sessionId;
      entries.push({ key: getSortKey(cursor), cursor, session });
    }
    const last = page.sessions.at(-1);
    const cursor = page.lastScannedId ?? (last && last.sortPrefix + last.sessionId);
    if (page.hasMore && cursor !== undefined && (!lastEntry || getSortKey(cursor) < lastEntry.key)) {
      lastEntry = { key: getSortKey(cursor), cursor, isShort: page.lastScannedId !== undefined };
    }
    return page.lastHash;
  });
  const sorted = entries
    .filter(({ key }) => !lastEntry || key <= lastEntry.key)
    .sort((a, b) => (a.key < b.key ? -1 : 1));
  return { entries: sorted, cursor: lastEntry?.cursor, isShort: lastEntry?.isShort ?? false };
}

/** Each partition is asked for at least `minLimit` sessions. */
type RoundOptions = ListOptions & { prefix: string; cursor: string; limit: number; minLimit: number };

interface Entry {
  /** The cursor of a page that ends with this session. */
  cursor: string;
  key: string;
  session: SessionSummary;
}

/** JavaScript compares UTF-16 code units. For the order of UTF-8 bytes, surrogates must sort last. */
function getSortKey(cursor: string): string {
  return cursor.replace(/[\ud800-\uffff]/g, (unit) => {
    const code = unit.charCodeAt(0);
    return String.fromCharCode(code < 0xe000 ? code + 0x2000 : code - 0x800);
  });
}
