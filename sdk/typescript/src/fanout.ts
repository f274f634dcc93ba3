import type { Dispatcher } from "./dispatcher.js";
import { type HashRange, maxHash } from "./routing.js";
import type { ListOptions, RequestOptions, SessionList, SessionSummary } from "./types.js";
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
      await dispatcher.refreshRoutes();
      await visitRange({ firstHash: coveredHash + 1n, lastHash });
    });
    await Promise.all(visits);
  };
  await visitRange({ firstHash: 0n, lastHash: maxHash });
}

export async function flushPartitions(dispatcher: Dispatcher, options: RequestOptions): Promise<void> {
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
  let cursor: string | undefined = options.cursor ?? "";
  let sessions: SessionSummary[] = [];
  while (cursor !== undefined && sessions.length < limit) {
    const page = await listAfterCursor(dispatcher, hashId, {
      ...options,
      prefix,
      cursor,
      limit: limit - sessions.length,
    });
    sessions = sessions.concat(page.sessions);
    cursor = page.cursor;
    if (page.isShort) break;
  }
  if (sessions.length > limit) cursor = sessions[limit - 1]?.sessionId;
  return { sessions: sessions.slice(0, limit), cursor };
}

/**
 * Returns all sessions from `options.cursor` to the result's cursor, which it chooses for about `options.limit` of
 * them.
 * `isShort` is true if a partition has ended its scan there because of deleted sessions.
 */
async function listAfterCursor(
  dispatcher: Dispatcher,
  hashId: HashFunction,
  options: RequestOptions & { prefix: string; cursor: string; limit: number },
): Promise<SessionList & { isShort: boolean }> {
  const { prefix, cursor: afterSessionId } = options;
  const entries: Entry[] = [];
  let lastEntry: { key: string; sessionId: string; isShort: boolean } | undefined;
  await visitPartitions(dispatcher, async ({ firstHash, lastHash }) => {
    // IDs are spread evenly over the hashes, so a partition needs little more than its share.
    const share = (options.limit * Number(lastHash - firstHash)) / Number(maxHash);
    const limit = Math.min(Math.floor(share + 4 * Math.sqrt(share)) + 8, options.limit);
    const operation = { listPartition: { firstHash, prefix, afterSessionId, limit, acceptsShortPage: true } };
    const page = getResult(await dispatcher.execute(operation, { hash: firstHash }, options), "listPartition");
    for (const { sessionId, version, updateTime } of page.sessions) {
      // The partition can be wider than the range that this visit covers.
      const hash = hashId(sessionId);
      if (hash < firstHash || hash > lastHash) continue;
      entries.push({ key: getSortKey(sessionId), sessionId, version, updateTime });
    }
    const sessionId = page.hasMore ? (page.lastScannedId ?? page.sessions.at(-1)?.sessionId) : undefined;
    if (sessionId !== undefined && (!lastEntry || getSortKey(sessionId) < lastEntry.key)) {
      lastEntry = { key: getSortKey(sessionId), sessionId, isShort: page.lastScannedId !== undefined };
    }
    return page.lastHash;
  });
  const sessions = entries
    .filter(({ key }) => !lastEntry || key <= lastEntry.key)
    .sort((a, b) => (a.key < b.key ? -1 : 1))
    .map(({ sessionId, version, updateTime }) => ({ sessionId, version, updateTime }));
  return { sessions, cursor: lastEntry?.sessionId, isShort: lastEntry?.isShort ?? false };
}

interface Entry extends SessionSummary {
  key: string;
}

/** JavaScript compares UTF-16 code units. For the order of UTF-8 bytes, surrogates must sort last. */
function getSortKey(sessionId: string): string {
  return sessionId.replace(/[\ud800-\uffff]/g, (unit) => {
    const code = unit.charCodeAt(0);
    return String.fromCharCode(code < 0xe000 ? code + 0x2000 : code - 0x800);
  });
}
