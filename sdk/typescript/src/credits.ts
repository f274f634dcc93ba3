import type { CallQueue } from "./call-queue.js";
import { createFailure, isOverload, type pb } from "./wire.js";

export const creditRefusal: pb.Error = {
  ...createFailure("the partition's leader is overloaded, and has granted no credit for the request"),
  retryAfterMs: 1000,
};

/** Bounds the writes in flight to one partition whose leader has withheld credit, by docs/sdk-rules.md. */
export class CreditWindow {
  writeCount = 0;
  /** Set from the failure of a waiting call until none waits. */
  hasRefused = false;
  #limit = Infinity;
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
      this.hasRefused &&= this.#queues.length > 0;
    }
  }
}
