// Concurrency control for the adapters' read-modify-write operations.
import { setTimeout as sleep } from "node:timers/promises";
import { HistoryChangedError, VersionConflictError } from "./errors.js";

const maxAttemptCount = 100;
const maxRetryDelayMs = 100;

/** Repeats `operation`, with exponential backoff and jitter, while it conflicts with other writers. */
export async function retryOnConflict<Result>(
  operation: () => Promise<Result>,
  conflictClasses = [VersionConflictError, HistoryChangedError],
): Promise<Result> {
  for (let attemptCount = 1; ; attemptCount++) {
    try {
      return await operation();
    } catch (error) {
      const isConflict = conflictClasses.some((conflictClass) => error instanceof conflictClass);
      if (!isConflict || attemptCount === maxAttemptCount) throw error;
    }
    await waitBeforeRetry(attemptCount);
  }
}

export async function waitBeforeRetry(attemptCount: number): Promise<void> {
  if (attemptCount > 1) await sleep(Math.random() * Math.min(2 ** attemptCount, maxRetryDelayMs));
}

interface QueueEntry {
  /** It rejects only in workerd, if the request that has queued the operation ends first. */
  completion: Promise<unknown>;
  /** Undefined once the operation has started. */
  previous: QueueEntry | undefined;
}

/** The last operation, by client and session ID. */
const queueTails = new WeakMap<object, Map<string, QueueEntry>>();

/** Returns an identity of the last operation that `runExclusive` has queued, until that has settled. */
export function getQueueTail(client: object, sessionId: string): object | undefined {
  return queueTails.get(client)?.get(sessionId);
}

/**
 * Starts `operation` after the earlier operations of `client` on `sessionId` have settled. Operations
 * of several requests then take effect in call order, and conflict only with those of other clients.
 */
export function runExclusive<Result>(
  client: object,
  sessionId: string,
  operation: () => Promise<Result>,
): Promise<Result> {
  const tails = queueTails.get(client) ?? new Map<string, QueueEntry>();
  queueTails.set(client, tails);
  const previous = tails.get(sessionId);
  const startOperation = () => {
    tail.previous = undefined;
    return operation();
  };
  const startAfter = (entry: QueueEntry | undefined): Promise<Result> =>
    entry?.completion.then(startOperation, () => startAfter(entry.previous)) ?? startOperation();
  const result = previous ? startAfter(previous) : operation();
  const releaseTail = () => tails.get(sessionId) === tail && tails.delete(sessionId);
  const tail: QueueEntry = { completion: result.then(releaseTail, releaseTail), previous };
  tails.set(sessionId, tail);
  return result;
}
