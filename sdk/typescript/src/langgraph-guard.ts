// Keeps a write outside a known run, such as that of `updateState`, from storing history that its thread has lost.
//
// Each record depends on checkpoints: pending writes on their own, and a checkpoint on its parent and, in a subgraph,
// on that of the root graph. A missing dependency alone does not prove a loss, because other records can overtake a
// checkpoint. So once a thread has lost a checkpoint, a record waits for its dependencies, unless it may be a copy.
import type { CheckpointKey, ThreadLog } from "./langgraph-log.js";

/** Bounds `#lostIds`. A record that depends on an ID beyond this count is refused after its wait instead of at once. */
const maxLostIdCount = 100;

export interface Dependency extends CheckpointKey {
  /** The record builds on the checkpoint's values, so it waits even if this saver has seen no loss. */
  isRequired?: boolean;
  /** The record may be a copy, which can precede the checkpoint. It is refused only if that is known to be lost. */
  isOptional?: boolean;
}

/** What one saver has seen of one thread. It is small, and outlives the thread's entry in the session cache. */
export class ThreadGuard {
  #lastSeenKeys: CheckpointKey[] = [];
  readonly #lostIds = new Set<string>();

  observeLog(log: ThreadLog): void {
    for (const key of this.#lastSeenKeys) {
      if (!log.isKnown(key)) this.addLostId(key.checkpointId);
    }
    this.#lastSeenKeys = log.getLastKeys();
  }

  addLostId(checkpointId: string): void {
    if (this.#lostIds.size < maxLostIdCount) this.#lostIds.add(checkpointId);
  }

  isLost({ checkpointId }: CheckpointKey): boolean {
    return this.#lostIds.has(checkpointId);
  }

  /** Returns the `dependencies` that must be stored before their record. */
  findMissingDependencies(log: ThreadLog, dependencies: Dependency[]): Dependency[] {
    const hasSeenLoss = this.#lostIds.size > 0;
    const isChecked = (entry: Dependency) => (entry.isOptional ? this.isLost(entry) : hasSeenLoss || entry.isRequired);
    return dependencies.filter((dependency) => !log.isKnown(dependency) && isChecked(dependency));
  }
}
