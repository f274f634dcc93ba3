// Appends that exceed one commit, or that must not follow a truncation or a deletion.
import type { QcommitClient } from "./client.js";
import { retryOnConflict, runExclusive } from "./concurrency.js";
import { HistoryChangedError } from "./errors.js";
import type { Message, Page } from "./types.js";
import { maxCommitSize, maxMessageCount } from "./validation.js";

interface Batch {
  messages: Message[];
  isAppended?: Promise<boolean>;
}

/** The batches that have not started, by client, and by history and session ID. */
const openBatches = new WeakMap<QcommitClient, Map<string, Batch>>();

/** Divides `messages` into the fewest commits. */
export function* splitCommits(messages: Message[]): Generator<Message[]> {
  let commit: Message[] = [];
  let commitSize = 0;
  for (const message of messages) {
    const size = Buffer.byteLength(message);
    if (commit.length === maxMessageCount || (commit.length > 0 && commitSize + size > maxCommitSize)) {
      yield commit;
      commit = [];
      commitSize = 0;
    }
    commit.push(message);
    commitSize += size;
  }
  if (commit.length > 0) yield commit;
}

/**
 * Appends `message`, or throws a conflict if the session may have been truncated or deleted since `page`
 * was read. A client's concurrent calls share one compare-and-swap, so they do not conflict with each other.
 */
export async function appendToHistory(
  client: QcommitClient,
  sessionId: string,
  page: Page,
  message: Message,
): Promise<void> {
  // The truncation of an empty session does not change its rewriteVersion.
  if (page.nextIndex === 0) {
    await client.commit(sessionId, [message], { expectedVersion: page.version });
    return;
  }
  const batches = openBatches.get(client) ?? new Map<string, Batch>();
  openBatches.set(client, batches);
  const key = `${page.rewriteVersion} ${sessionId}`;
  const batch = batches.get(key) ?? { messages: [] };
  batches.set(key, batch);
  batch.messages.push(message);
  batch.isAppended ??= runExclusive(client, sessionId, () => {
    batches.delete(key);
    return appendBatch(client, sessionId, page, batch.messages);
  });
  if (!(await batch.isAppended)) {
    throw new HistoryChangedError(`session ${JSON.stringify(sessionId)} was truncated or deleted`);
  }
}

function appendBatch(client: QcommitClient, sessionId: string, page: Page, messages: Message[]): Promise<boolean> {
  const commits = new Set(splitCommits(messages));
  let attemptCount = 0;
  return retryOnConflict(async () => {
    const state = attemptCount++ === 0 ? page : await client.readAll(sessionId, { lastCount: 0 });
    if (state.rewriteVersion !== page.rewriteVersion) return false;
    let { version } = state;
    for (const commit of commits) {
      ({ version } = await client.commit(sessionId, commit, { expectedVersion: version }));
      commits.delete(commit);
    }
    return true;
  });
}
