import type { Call } from "./call.js";
import type { Connection } from "./connection.js";
import type { pb } from "./wire.js";

const maxPrecedingCommitIdCount = 16;
/** Without `ownsEpoch`, a session can compare the content of this many sequences, so each can still be retried. */
const maxPipelinedSequenceCount = 8;

/**
 * The incomplete writes to one session in call order, or a single read. The writes take effect and
 * succeed in that order, by these invariants:
 *
 * 1. An attempt names the incomplete writes before it, and a leader that has not accepted them refuses
 *    it with OUT_OF_ORDER. A sequence names only its predecessor, and the refusal is SEQUENCE_GAP.
 * 2. All attempts in flight are on one connection, in call order, so that refusal is rare.
 * 3. After a refusal, nothing is sent until no attempt is in flight. The queue then starts again from
 *    its first call.
 */
export class CallQueue {
  inFlightCount = 0;
  /** Carries the attempts in flight. */
  connection: Connection | undefined;
  /** The earliest time of the next attempt, and the reason. */
  retryTime = 0;
  lastFailure: pb.Error | undefined;
  retryTimer: NodeJS.Timeout | undefined;
  isWaitingForCredit = false;
  readonly #calls: Call[] = [];
  /** The calls before this index are not sent before the current attempts have ended. */
  #sendIndex = 0;
  #isRecovering = false;
  /**
   * Bounds `inFlightCount`. It restarts at 1 after a refusal and grows with each success, so that a long
   * queue is not resent whole for every refusal.
   */
  #window = Infinity;

  get isEmpty(): boolean {
    return this.#calls.length === 0;
  }

  addCall(call: Call): void {
    this.#calls.push(call);
  }

  /** Returns the call that the invariants allow to send now. */
  getNextCall(): { call: Call; precedingCommitIds: string[] } | undefined {
    if (this.#isRecovering) {
      if (this.inFlightCount > 0) return undefined;
      this.#sendIndex = 0;
      this.#isRecovering = false;
    }
    while (this.#calls[this.#sendIndex]?.response) this.#sendIndex++;
    const call = this.#calls[this.#sendIndex];
    if (!call || this.inFlightCount >= this.#window) return undefined;
    const precedingCommitIds = this.#getPrecedingCommitIds(call);
    return precedingCommitIds && { call, precedingCommitIds };
  }

  /** Records an attempt of the result of `getNextCall`. */
  recordAttempt(connection: Connection): void {
    (this.#calls[this.#sendIndex] as Call).isPipelined = this.#sendIndex > 0;
    this.connection = connection;
    this.inFlightCount++;
    this.#sendIndex++;
  }

  recordRefusal(): void {
    this.#isRecovering = true;
    this.#window = 1;
  }

  /** Records that `call` has a response or has been rejected, and resolves the successes at the front. */
  finishCall(call: Call): void {
    if (call.response) {
      this.#window++;
      this.lastFailure = undefined;
    } else {
      this.#removeCall(this.#calls.indexOf(call));
    }
    for (let first = this.#calls[0]; first?.response; first = this.#calls[0]) {
      first.resolve(first.response);
      this.#removeCall(0);
    }
  }

  #removeCall(index: number): void {
    this.#calls.splice(index, 1);
    if (index < this.#sendIndex) this.#sendIndex--;
  }

  /** Returns the commit IDs whose acceptance proves that of all sent calls, or undefined if `call` must wait. */
  #getPrecedingCommitIds(call: Call): string[] | undefined {
    const commitIds: string[] = [];
    if (this.#sendIndex > 0 && isNextSequence(this.#calls[this.#sendIndex - 1] as Call, call)) {
      return call.operation.commit?.ownsEpoch || this.#sendIndex < maxPipelinedSequenceCount ? commitIds : undefined;
    }
    for (let index = this.#sendIndex - 1; index >= 0; index--) {
      const { commitId, hasCallerCommitId } = this.#calls[index] as Call;
      if (!commitId || commitIds.length === maxPrecedingCommitIdCount) return undefined;
      commitIds.push(commitId);
      // A caller's ID may be a replay, which proves nothing about earlier calls.
      if (!hasCallerCommitId) break;
    }
    return commitIds;
  }
}

function isNextSequence({ operation: { commit: previous } }: Call, { operation: { commit } }: Call): boolean {
  if (!previous?.sequence || !commit?.sequence) return false;
  return commit.writerEpoch === previous.writerEpoch && commit.sequence === previous.sequence + 1;
}
