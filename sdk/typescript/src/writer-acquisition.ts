import { roundDuration } from "./call.js";
import { OutcomeUnknownError, SessionClosedError, WriterFencedError } from "./errors.js";
import type { CommitOptions, CommitResult, Message, WriterOptions } from "./types.js";

type Commit = (messages: readonly Message[], options: CommitOptions) => Promise<CommitResult>;

/**
 * Acquires an epoch that no other writer object has. Every call with the caller's `commitId` gets the same one, so it
 * is replaced by a second acquisition, on the condition of the first. That succeeds for only one of those calls. The
 * writers of the others have failed from the start.
 */
export async function acquireOwnEpoch(
  commit: Commit,
  { messages = [], ...options }: Omit<WriterOptions, "maxInFlightCount" | "maxBufferedBytes">,
  totalTimeoutMs: number,
): Promise<{ acquisition: CommitResult; failure?: Error }> {
  const deadline = performance.now() + totalTimeoutMs;
  const shared = await commit(messages, { ...options, acquireWriter: true });
  const { commitId, signal } = options;
  if (commitId === undefined) return { acquisition: shared };
  const timeoutMs = roundDuration(deadline - performance.now());
  try {
    const own = await commit([], { acquireWriter: true, writerEpoch: shared.writerEpoch, timeoutMs, signal });
    return { acquisition: { ...own, firstIndex: Math.min(own.firstIndex, shared.firstIndex) } };
  } catch (error) {
    const prefix = `the acquisition with commitId "${commitId}" is stored, but`;
    if (!(error instanceof WriterFencedError || error instanceof SessionClosedError)) {
      throw new OutcomeUnknownError(`${prefix} its writer has not started: ${String(error)}`, commitId, {
        cause: error,
      });
    }
    error.message = `${prefix} has no writer any more: ${error.message}`;
    return { acquisition: shared, failure: error };
  }
}
