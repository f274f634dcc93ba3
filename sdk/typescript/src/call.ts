import type { Attempt, TrafficClass } from "./connection.js";
import { estimateSize } from "./encoding.js";
import { OutcomeUnknownError, type QcommitError, UnavailableError } from "./errors.js";
import { convertFailure, isBackpressure, pb } from "./wire.js";

/** The encoded size from which a commit uses the connection for large commits. */
const largeCommitSize = 64 << 10;
/** The bounds of a page on the connection for small writes. */
const maxSharedMessageCount = 32;
const maxSharedPageSize = 64 << 10;
const minRetryDelayMs = 2;
const maxRetryDelayMs = 100;
const maxBufferFullRetryDelayMs = 1000;

/** What a request addresses: a session, or the sessions with a prefix in the partition of `hash`. */
export interface Target {
  hash: bigint;
  sessionId?: string;
  prefix?: string;
}

/** One request with all its attempts. */
export class Call {
  readonly size: number;
  /** Undefined for a read. */
  readonly commitId: string | undefined;
  hasCallerCommitId = false;
  readonly #expectedVersion: number;
  trafficClass: TrafficClass;
  /** The attempt in flight. */
  attempt: Attempt | undefined;
  attemptCount = 0;
  /** Set once an attempt of a write has ended without a definite result. */
  isOutcomeUnknown = false;
  lastFailure: pb.Error | undefined;
  /** Set once the call has succeeded. */
  response: pb.Response | undefined;
  isFinished = false;
  /** Set from a refusal by backpressure until the retry. */
  needsRetryToken = false;

  constructor(
    readonly operation: pb.Operation,
    readonly target: Target,
    public deadline: number,
    readonly signal: AbortSignal | undefined,
    readonly resolve: (response: pb.Response) => void,
    readonly reject: (error: QcommitError) => void,
  ) {
    const write = operation.commit ?? operation.delete;
    this.size = estimateSize(operation);
    this.commitId = write?.commitId;
    this.#expectedVersion = write?.expectedVersion ?? 0;
    this.trafficClass = !write ? "reads" : this.size < largeCommitSize ? "smallWrites" : "largeWrites";
  }

  /** Moves a stat or a read of few messages to the connection for small writes, which saves a connection. */
  shareConnection(): void {
    const { read, stat } = this.operation;
    const isSmallRead = read && !read.waitMs && (read.lastCount ?? (read.limit || Infinity)) <= maxSharedMessageCount;
    if (isSmallRead) read.sizeLimit = maxSharedPageSize;
    if (isSmallRead || stat) this.trafficClass = "smallWrites";
  }

  /** Reverts `shareConnection` for a read, and returns whether the read had a size limit. */
  removeSizeLimit(): boolean {
    const { read } = this.operation;
    if (read?.sizeLimit === undefined) return false;
    read.sizeLimit = undefined;
    this.trafficClass = "reads";
    return true;
  }

  /** Returns a read that succeeds only on a confirmed leader, and that a token which permits this call also permits. */
  createProbe(): pb.Operation {
    const { hash, sessionId, prefix = "" } = this.target;
    if (sessionId !== undefined) return { stat: { sessionId } };
    return { listPartition: { firstHash: hash, prefix, afterSessionId: "", limit: 1 } };
  }

  /** Backs off exponentially, with jitter. The first retry after a leader change has no delay. */
  getRetryDelayMs(failure: pb.Error): number {
    const isBufferFull = failure.code === pb.ErrorCode.ERROR_CODE_BUFFER_FULL;
    if (!isBackpressure(failure) && this.attemptCount <= 1) return 0;
    const limitMs = isBufferFull ? maxBufferFullRetryDelayMs : maxRetryDelayMs;
    const delayMs = Math.max(Math.min(minRetryDelayMs * 2 ** this.attemptCount, limitMs), failure.retryAfterMs);
    return delayMs * (1 + Math.random() / 4);
  }

  /** Returns the error of a call whose last attempt ended with `failure`. */
  createError(failure: pb.Error): QcommitError {
    if (!this.isOutcomeUnknown || this.#isConclusive(failure)) return convertFailure(failure);
    return this.#createOutcomeUnknownError(failure.message);
  }

  /** Returns the error of a call that a timeout, its signal or `close` has ended. */
  createInterruptionError(reason: string): QcommitError {
    const message = this.lastFailure ? `${reason}: ${this.lastFailure.message}` : reason;
    const options = this.signal?.aborted ? { cause: this.signal.reason as unknown } : undefined;
    if (this.isOutcomeUnknown) return this.#createOutcomeUnknownError(message, options);
    if (!options && this.lastFailure?.code === pb.ErrorCode.ERROR_CODE_BUFFER_FULL)
      return convertFailure(this.lastFailure);
    return new UnavailableError(message, options);
  }

  /** Reports whether `failure` proves that no earlier attempt has been applied or can still be applied. */
  #isConclusive({ code, currentVersion }: pb.Error): boolean {
    if (code !== pb.ErrorCode.ERROR_CODE_VERSION_CONFLICT) return code === pb.ErrorCode.ERROR_CODE_COMMIT_ID_REUSED;
    // A version is never reused, but "does not exist" can recur.
    return this.#expectedVersion > 0 && (currentVersion === 0 || currentVersion > this.#expectedVersion);
  }

  #createOutcomeUnknownError(reason: string, options?: ErrorOptions): QcommitError {
    const commitId = this.commitId ?? "";
    return new OutcomeUnknownError(
      `the write with commitId "${commitId}" may have been applied: ${reason}`,
      commitId,
      options,
    );
  }
}
