import type { TrafficClass } from "./connection.js";
import type { Interruption } from "./interruption.js";

/**
 * Over HTTP/1.1, each request in flight has its own connection, of which a node accepts 8,192. Few large writes share
 * the link, so that the first ones succeed if it is too slow for all.
 */
const maxAttemptCounts: Record<TrafficClass, number> = { reads: 128, smallWrites: 128, largeWrites: 16 };

/** Bounds some of a client's HTTP requests in flight. The other calls wait in arrival order. */
export class AttemptSlots {
  readonly #holders = new Set<Interruption>();
  readonly #waiters = new Map<Interruption, () => void>();

  constructor(private readonly maxAttemptCount: number) {}

  get attemptCount(): number {
    return this.#holders.size;
  }

  /** Resolves when `task` has a slot or is interrupted. In either case, `releaseSlot` must follow. */
  async acquireSlot(task: Interruption): Promise<void> {
    // An edge runtime never continues the tasks of a request that it has canceled.
    const now = performance.now();
    for (const holder of this.#holders) if (holder.deadline < now) this.releaseSlot(holder);
    if (this.#holders.size < this.maxAttemptCount) this.#holders.add(task);
    else await task.wait(Infinity, new Promise<void>((resolve) => this.#waiters.set(task, resolve)));
  }

  releaseSlot(task: Interruption): void {
    this.#waiters.delete(task);
    if (!this.#holders.delete(task)) return;
    for (const [waiter, resume] of this.#waiters) {
      this.#waiters.delete(waiter);
      this.#holders.add(waiter);
      resume();
      return;
    }
  }
}

/**
 * Each class of requests has slots of its own, and further ones for the calls that have had a slow attempt. So the
 * calls that wait for the store, or for a partition without a leader, leave slots to the others.
 */
export class AttemptSlotPools {
  readonly #pools = new Map<string, AttemptSlots>();

  getSlots(trafficClass: TrafficClass, isSlow: boolean): AttemptSlots {
    const key = isSlow ? `slow ${trafficClass}` : trafficClass;
    const slots = this.#pools.get(key) ?? new AttemptSlots(maxAttemptCounts[trafficClass]);
    this.#pools.set(key, slots);
    return slots;
  }
}
