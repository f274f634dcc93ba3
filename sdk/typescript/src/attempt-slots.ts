import type { Interruption } from "./interruption.js";

/** Over HTTP/1.1, each request in flight has its own connection, of which a node accepts 8,192. */
const maxAttemptCount = 128;

/** Bounds a client's HTTP requests in flight. The other calls wait in arrival order. */
export class AttemptSlots {
  readonly #holders = new Set<Interruption>();
  readonly #waiters = new Map<Interruption, () => void>();

  /** Resolves when `task` has a slot or is interrupted. In either case, `releaseSlot` must follow. */
  async acquireSlot(task: Interruption): Promise<void> {
    // An edge runtime never continues the tasks of a request that it has canceled.
    const now = performance.now();
    for (const holder of this.#holders) if (holder.deadline < now) this.releaseSlot(holder);
    if (this.#holders.size < maxAttemptCount) this.#holders.add(task);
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
