import type { CallQueue } from "./call-queue.js";
import { createFailure, isOverload, type pb } from "./wire.js";

/** The sweeps in `overdueDelayMs`. */
const maxSilentSweepCount = 4;
/** Leaves a client of a low rate alone, to which a node that is merely slow often sends nothing. */
const minSilentLimit = 4;

export const creditRefusal: pb.Error = {
  ...createFailure("the partition's leader is overloaded, and has granted no credit for the request"),
  retryAfterMs: 1000,
};

/** Bounds the writes in flight to one partition whose leader has withheld credit, by docs/sdk-rules.md. */
export class CreditWindow {
  writeCount = 0;
  /** These are set from withheld credit, and from the failure of a waiting call, until a sweep finds unused credit. */
  isOverloaded = false;
  hasRefused = false;
  #limit = Infinity;
  /** The sweeps since the last response, or since the last one without a write in flight. */
  #silentSweepCount = 0;
  /** The elements from `#firstIndex` on wait, in arrival order. Some may have become empty. */
  #queues: CallQueue[] = [];
  #firstIndex = 0;
  /** Set while a waiting queue has its turn. */
  #isSpending = false;

  get isOpen(): boolean {
    return this.writeCount < this.#limit && (this.#isSpending || this.#queues.length === 0);
  }

  addQueue(queue: CallQueue): void {
    if (!queue.isWaitingForCredit) this.#queues.push(queue);
    queue.isWaitingForCredit = true;
  }

  /** Precedes the end of the answered attempt, which is a write. */
  addResponse({ withholdsCredit, error }: pb.Response): void {
    const isWithheld = withholdsCredit === true || (error !== undefined && isOverload(error));
    this.#limit = isWithheld ? Math.max(1, Math.min(this.#limit, this.writeCount) - 1) : this.#limit + 1;
    this.isOverloaded ||= isWithheld;
    this.#silentSweepCount = 0;
  }

  /** Passes waiting queues to `advanceQueue` while there is credit. */
  spendCredits(advanceQueue: (queue: CallQueue) => void): void {
    if (this.#queues.length === 0) return;
    for (let queue; (queue = this.#queues[this.#firstIndex]) && (queue.isEmpty || this.writeCount < this.#limit);) {
      // In a lasting overload, arrival order would send each call just before it is refused.
      if (this.hasRefused && !queue.isEmpty) queue = this.#queues.pop() as CallQueue;
      else this.#firstIndex++;
      queue.isWaitingForCredit = false;
      this.#isSpending = true;
      advanceQueue(queue);
      this.#isSpending = false;
    }
    if (2 * this.#firstIndex >= this.#queues.length) {
      this.#queues = this.#queues.slice(this.#firstIndex);
      this.#firstIndex = 0;
    }
  }

  /** Takes silence for withheld credit, because a node with too little CPU time cannot even say so. */
  sweepCredits(advanceQueue: (queue: CallQueue) => void): void {
    this.#silentSweepCount = this.writeCount > 0 ? this.#silentSweepCount + 1 : 0;
    if (this.#silentSweepCount > maxSilentSweepCount)
      this.#limit = Math.min(this.#limit, Math.max(minSilentLimit, this.writeCount));
    // An attempt that has ended without a response has returned its credit.
    this.spendCredits(advanceQueue);
    if (this.writeCount < this.#limit) this.isOverloaded = this.hasRefused = false;
  }
}
