import type { CallQueue } from "./call-queue.js";
import { isOverload, type pb } from "./wire.js";

// Each new call earns tokensPerCall, up to maxSavedTokens. A retry costs 1.
const tokensPerCall = 0.1;
const maxSavedTokens = 10;
// After each interval the tokens are raised to the grant, which is multiplied by grantFactor after an
// interval without a refusal, and otherwise divided by it.
const intervalMs = 200;
const grantFactor = 4;
const maxGrant = 65_536;
const sheddingIntervalCount = 5;

/** Limits the retries of calls that a node refused with backpressure, by the rules of client/budget.go. */
export class RetryBudget {
  #tokens = maxSavedTokens;
  #grant = 1;
  /** The queues whose next call needs a token, in arrival order. */
  readonly #waiting = new Set<CallQueue>();
  #counts = { refusals: 0, overloads: 0 };
  /** Rises with each interval of overload that raises #highestCallCount, and otherwise falls. */
  #growthIntervalCount = 0;
  #highestCallCount = 0;
  #timer: NodeJS.Timeout | undefined;

  /** Without `shedQueue`, the client never sheds. */
  constructor(
    private readonly countCalls: () => number,
    private readonly resumeQueue: (queue: CallQueue) => void,
    private readonly shedQueue: ((queue: CallQueue, failure: pb.Error) => void) | undefined,
  ) {}

  /** Whether a call that is refused for overload fails instead of waiting. */
  get isShedding(): boolean {
    return this.#growthIntervalCount >= sheddingIntervalCount;
  }

  addCall(): void {
    if (this.#tokens < maxSavedTokens) this.#tokens += tokensPerCall;
    this.#resumeQueues();
  }

  addRefusal(failure: pb.Error): void {
    this.#tokens = Math.min(this.#tokens, maxSavedTokens);
    this.#counts.refusals++;
    if (isOverload(failure)) this.#counts.overloads++;
  }

  /** Refunds a retry after overload, so that the backlog of a burst or a failover drains at full speed. */
  addSuccess(lastFailure: pb.Error | undefined): void {
    if (!lastFailure || !isOverload(lastFailure)) return;
    this.#tokens++;
    this.#resumeQueues();
  }

  /** Returns true, or else calls `resumeQueue` once there is a token. */
  takeToken(queue: CallQueue): boolean {
    if (this.#tokens >= 1) {
      this.#tokens--;
      return true;
    }
    queue.isThrottled = true;
    this.#waiting.add(queue);
    this.#timer ??= setInterval(() => this.#endInterval(), intervalMs).unref();
    return false;
  }

  close(): void {
    this.#waiting.clear();
    this.#stopTimer();
  }

  #resumeQueues(): void {
    if (this.#waiting.size === 0 || this.#tokens < 1) return;
    for (const queue of this.#waiting) {
      this.#waiting.delete(queue);
      queue.isThrottled = false;
      this.resumeQueue(queue);
      if (this.#tokens < 1) return;
    }
  }

  #endInterval(): void {
    const { refusals, overloads } = this.#counts;
    this.#counts = { refusals: 0, overloads: 0 };
    this.#grant = refusals > 0 ? Math.max(this.#grant / grantFactor, 1) : Math.min(this.#grant * grantFactor, maxGrant);
    this.#tokens = Math.max(this.#tokens, this.#grant);
    // A caller with bounded concurrency never sheds.
    const callCount = this.countCalls();
    const isGrowing = overloads > 0 && (this.isShedding || callCount > this.#highestCallCount);
    this.#highestCallCount = Math.max(this.#highestCallCount, callCount);
    if (this.shedQueue && isGrowing) this.#growthIntervalCount++;
    else this.#growthIntervalCount = this.isShedding ? 0 : Math.max(this.#growthIntervalCount - 1, 0);
    if (this.isShedding) {
      for (const queue of this.#waiting) {
        if (queue.lastFailure && isOverload(queue.lastFailure)) this.shedQueue?.(queue, queue.lastFailure);
      }
    } else if (this.#waiting.size === 0) {
      this.#stopTimer();
    }
    this.#resumeQueues();
  }

  #stopTimer(): void {
    clearInterval(this.#timer);
    this.#timer = undefined;
    this.#tokens = Math.min(this.#tokens, maxSavedTokens);
    this.#grant = 1;
    this.#growthIntervalCount = 0;
    this.#highestCallCount = 0;
  }
}
