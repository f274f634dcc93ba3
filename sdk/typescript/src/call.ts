import { addJitter, getBackoffMs } from "./backoff.js";
import type { Attempt, TrafficClass } from "./connection.js";
import type { CreditWindow } from "./credits.js";
import { estimateSize } from "./encoding.js";
import { OutcomeUnknownError, type QcommitError, UnavailableError } from "./errors.js";
import type { FramedSubscription } from "./subscription-set.js";
import { convertFailure, isBackpressure, isLeaderFailure, isOverload, pb } from "./wire.js";

/** The encoded size from which a commit uses the connection for large commits. */
const largeCommitSize = 64 << 10;
/** The bounds of a page on the connection for small writes. */
const maxSharedMessageCount = 32;
const maxSharedPageSize = 64 << 10;
/** Below the time in which followers replace a silent leader, so that the route watches are there before that. */
export const overdueDelayMs = 100;
/** No retry starts this close to the deadline: a timeout in flight would turn buffer_full into outcome_unknown. */
export const minAttemptDurationMs = 50;
export const defaultTimeoutMs = 30_000;

// The reasons of `createInterruptionError`.
export const closedReason = "the client is closed";
export const abortedReason = "the request was aborted";
export const timeoutReason = "the request timed out";

/** What a request addresses: a session, or the partition of `hash`. */
export interface Target {
  hash: bigint;
  sessionId?: string;
}

/** One request with all its attempts. */
export class Call {
  readonly size: number;
  /** Undefined for a read, and empty for a commit with a sequence. */
  readonly commitId: string | undefined;
  hasCallerCommitId = false;
  /** The attempt in flight was sent while an earlier write to its session was incomplete. */
  isPipelined = false;
  /** The request of a watch does not count toward the client's limits. */
  isWatch = false;
  /** The batch of a writer counts toward those limits, but is never refused: the writer's buffer bounds it. */
  isWriterBatch = false;
  subscription: FramedSubscription | undefined;
  readonly #expectedVersion: number;
  trafficClass: TrafficClass;
  /** The attempt in flight. */
  attempt: Attempt | undefined;
  /** Counts the attempt in flight of a write. */
  credits: CreditWindow | undefined;
  readonly startTime = performance.now();
  deadline: number;
  #waitMs: number;
  /** When the first attempt that may have taken effect was sent. It needs `hasCallerCommitId`. */
  #firstSendTime = 0;
  #firstSendWallTime = 0;
  /** Determines the backoff. It omits redirects and unsent attempts. */
  failureCount = 0;
  /** Set once an attempt of a write has ended without a definite result. */
  isOutcomeUnknown = false;
  /** Set if a refusal may have been that of a request that a proxy has repeated. It changes only the call's error. */
  mayBeRepeated = false;
  lastFailure: pb.Error | undefined;
  /** Set once the call has succeeded. */
  response: pb.Response | undefined;

  constructor(
    readonly operation: pb.Operation,
    readonly target: Target,
    readonly timeoutMs: number,
    readonly signal: AbortSignal | undefined,
    readonly resolve: (response: pb.Response) => void,
    readonly reject: (error: QcommitError) => void,
  ) {
    const write = operation.commit ?? operation.delete;
    this.#waitMs = operation.read?.waitMs ?? 0;
    this.deadline = this.startTime + timeoutMs + this.#waitMs;
    this.size = estimateSize(operation);
    this.commitId = write?.commitId;
    this.#expectedVersion = write?.expectedVersion ?? 0;
    this.trafficClass = !write ? "reads" : this.size < largeCommitSize ? "smallWrites" : "largeWrites";
  }

  /** Moves a stat or a read of few messages to the connection for small writes, which saves a connection. */
  shareConnection(): void {
    const { read, stat } = this.operation;
    // Pushes are small too, and share packets with the responses to commits.
    const isSmallRead =
      read &&
      (read.pushCredit || (!read.waitMs && (read.lastCount ?? (read.limit || Infinity)) <= maxSharedMessageCount));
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

  /** Returns the request of `attempt`, which is sent at `now`. */
  createRequest({ id, precedingCommitIds, connection }: Attempt, now: number): pb.Request {
    const { operation } = this;
    this.updateWait(now);
    let age: pb.WriteAge | undefined;
    if (this.hasCallerCommitId) {
      const wallTime = Date.now();
      if (!this.isOutcomeUnknown) {
        this.#firstSendTime = now;
        this.#firstSendWallTime = wallTime;
      }
      // The monotonic clock omits a suspension of the machine.
      const callMs = Math.floor(Math.max(now - this.#firstSendTime, wallTime - this.#firstSendWallTime));
      age = { callMs, connectionMs: Math.floor(now - connection.startTime) };
    }
    return { id, operation, precedingCommitIds, timeoutMs: roundDuration(this.deadline - now), age };
  }

  /** Limits a long poll to the remainder of its wait, and returns that. It is 0 for any other request. */
  updateWait(now: number): number {
    const { read } = this.operation;
    return read?.waitMs ? (read.waitMs = roundDuration(this.#waitMs - (now - this.startTime))) : 0;
  }

  /** Makes the further attempts of a long poll return at once, and returns the deadline, which no longer has the wait. */
  endWait(): number {
    this.#waitMs = 0;
    return (this.deadline = Math.min(this.deadline, performance.now() + this.timeoutMs));
  }

  /** Returns the delay before the next attempt, or undefined if the call fails with `createError(failure)`. */
  recordFailure(failure: pb.Error, isSent: boolean, failOnBufferFull = false): number | undefined {
    const { code } = failure;
    if (code === pb.ErrorCode.ERROR_CODE_OUTCOME_UNKNOWN && this.commitId !== undefined) this.isOutcomeUnknown = true;
    if (isBackpressure(failure)) {
      const delayMs = Math.max(getBackoffMs(++this.failureCount), addJitter(failure.retryAfterMs));
      const lastSendTime = isOverload(failure) ? this.overloadDeadline : this.deadline - minAttemptDurationMs;
      const isFinal =
        (failOnBufferFull && code === pb.ErrorCode.ERROR_CODE_BUFFER_FULL) ||
        performance.now() + delayMs > lastSendTime;
      return isFinal && !this.isOutcomeUnknown ? undefined : delayMs;
    }
    if (!isLeaderFailure(failure)) return undefined;
    // The first failure has no delay. The later ones are for a request that fails while others succeed.
    return code === pb.ErrorCode.ERROR_CODE_NOT_LEADER || !isSent ? 0 : getBackoffMs(this.failureCount++);
  }

  /** False for a large write, which would keep the small ones waiting for its transfer. */
  get takesCredit(): boolean {
    return this.commitId !== undefined && this.trafficClass === "smallWrites";
  }

  /** A short read waits too, but takes no credit. A write with an unknown outcome can no longer be refused. */
  get needsCredit(): boolean {
    if (this.commitId !== undefined) return this.takesCredit && !this.isOutcomeUnknown;
    return this.target.sessionId !== undefined && this.#waitMs === 0;
  }

  /** The last time to send to an overloaded node. The rest of the timeout is for the node's queue. */
  get overloadDeadline(): number {
    return this.startTime + (this.deadline - this.startTime) / 2;
  }

  isOverdue(now: number): boolean {
    return this.attempt !== undefined && now - this.attempt.startTime > overdueDelayMs;
  }

  /** Returns the error of a call whose last attempt ended with `failure`. */
  createError(failure: pb.Error): QcommitError {
    if (!this.#mayBeApplied || this.#isConclusive(failure)) return convertFailure(failure);
    const error = this.#createOutcomeUnknownError(failure.message);
    error.isFenced = failure.isFenced || failure.code === pb.ErrorCode.ERROR_CODE_WRITER_FENCED;
    return error;
  }

  /** Returns the error of a call that a timeout, its signal or `close` has ended. */
  createInterruptionError(reason: string): QcommitError {
    const message = this.lastFailure ? `${reason}: ${this.lastFailure.message}` : reason;
    const options = this.signal?.aborted ? { cause: this.signal.reason as unknown } : undefined;
    if (this.#mayBeApplied) return this.#createOutcomeUnknownError(message, options);
    if (!options && this.lastFailure?.code === pb.ErrorCode.ERROR_CODE_BUFFER_FULL)
      return convertFailure(this.lastFailure);
    return new UnavailableError(message, options);
  }

  get #mayBeApplied(): boolean {
    return this.isOutcomeUnknown || this.mayBeRepeated;
  }

  /** Reports whether `failure` proves that no earlier attempt has been applied or can still be applied. */
  #isConclusive({ code, currentVersion, isExpired }: pb.Error): boolean {
    // Without isExpired, the refusal lasts only until the other request leaves the deduplication window.
    if (code === pb.ErrorCode.ERROR_CODE_COMMIT_ID_REUSED) return isExpired;
    const write = this.operation.commit ?? this.operation.delete;
    // Without an epoch, a delayed attempt could reach a recreated session. A fenced writer's sequences are forgotten.
    if (code === pb.ErrorCode.ERROR_CODE_SESSION_CLOSED) return write?.writerEpoch !== undefined;
    if (code === pb.ErrorCode.ERROR_CODE_WRITER_FENCED) return this.commitId !== "";
    if (code !== pb.ErrorCode.ERROR_CODE_VERSION_CONFLICT) return false;
    // A version is never reused, but "does not exist" can recur.
    return this.#expectedVersion > 0 && (currentVersion === 0 || currentVersion > this.#expectedVersion);
  }

  #createOutcomeUnknownError(reason: string, options?: ErrorOptions): OutcomeUnknownError {
    const { commitId = "" } = this;
    const identity = commitId === "" ? `sequence ${this.operation.commit?.sequence}` : `commitId "${commitId}"`;
    return new OutcomeUnknownError(`the write with ${identity} may have been applied: ${reason}`, commitId, options);
  }
}

/** Rounds up, and returns at least 1, because the protocol takes 0 for an absent value. */
export function roundDuration(durationMs: number): number {
  return Math.min(Math.max(Math.ceil(durationMs), 1), 2 ** 32 - 1);
}
