// Keeps an adapter's write that has ended with an unknown outcome from taking effect after the client's next one.
//
// Its request may still be in transit. So the next write first uses its commit ID for a request that changes no message,
// after which a node refuses the delayed one. A compare-and-swap on an existing session needs no such step.
import { LRUCache } from "lru-cache";
import type { QcommitClient } from "./client.js";
import { retryOnConflict } from "./concurrency.js";
import { CommitIdReusedError, OutcomeUnknownError, SessionClosedError, UnavailableError } from "./errors.js";
import type { WriteOptions } from "./types.js";

const maxSessionCount = 100_000;
/** Starts a node's refusal of a commit ID that is older than the deduplication window, in every release. */
const expiredIdMessage = "commit_id was created at ";
/** The commit ID of the last write by client and session ID, if its outcome is unknown. */
const unknownIds = new WeakMap<QcommitClient, LRUCache<string, string>>();

/** The caller must serialize the writes of a session. */
export async function runAfterUnknownWrite<Result>(
  client: QcommitClient,
  sessionId: string,
  { expectedVersion }: WriteOptions,
  write: () => Promise<Result>,
): Promise<Result> {
  const commitId = unknownIds.get(client)?.get(sessionId);
  if (commitId !== undefined) {
    await revokeCommitId(client, sessionId, commitId);
    unknownIds.get(client)?.delete(sessionId);
  }
  try {
    return await write();
  } catch (error) {
    if (error instanceof OutcomeUnknownError && error.commitId !== "" && !expectedVersion) {
      const ids = unknownIds.get(client) ?? new LRUCache({ maxSize: maxSessionCount, sizeCalculation: () => 1 });
      unknownIds.set(client, ids.set(sessionId, error.commitId));
    }
    throw error;
  }
}

/** Neither request can create or delete the session. */
async function revokeCommitId(client: QcommitClient, sessionId: string, commitId: string): Promise<void> {
  try {
    await retryOnConflict(async () => {
      const { version: expectedVersion } = await client.readAll(sessionId, { lastCount: 0 });
      const options = { commitId, expectedVersion };
      await (expectedVersion === 0 ? client.delete(sessionId, options) : client.commit(sessionId, [], options));
    });
  } catch (cause) {
    if (cause instanceof CommitIdReusedError || cause instanceof SessionClosedError) return;
    if (!(cause instanceof OutcomeUnknownError)) throw cause;
    if (cause.message.includes(expiredIdMessage)) return;
    const reason = `an earlier write to session ${JSON.stringify(sessionId)} can still take effect`;
    throw new UnavailableError(`the write was not sent, because ${reason}`, { cause });
  }
}
