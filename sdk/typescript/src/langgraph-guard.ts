// Keeps a run from storing history that its thread has lost, by a deletion or a restore, since the run read it.
//
// Each record depends on checkpoints: pending writes on their own, and a checkpoint on its parent and, in a subgraph,
// on the current checkpoint of the root graph. A missing dependency alone does not prove a loss, because LangGraph
// stores checkpoints in the background and other records overtake them. So once a thread has lost a checkpoint, a
// record waits for its dependencies. Those of a new run arrive, and those of a run that began before the loss do not.
import type { RunnableConfig } from "@langchain/core/runnables";
import type { CheckpointMetadata } from "@langchain/langgraph-checkpoint";
import type { CheckpointKey, ThreadLog } from "./langgraph-log.js";

/** Bounds `#lostIds`. A record that depends on an ID beyond this count is refused after its wait instead of at once. */
const maxLostIdCount = 100;

export interface Dependency extends CheckpointKey {
  /** The record builds on the checkpoint's values, so it waits even if this saver has seen no loss. */
  isRequired?: boolean;
}

/** The fields that LangGraph adds to the config of a run. Each run has its own `writer`, which its subgraphs share. */
type RunConfig = RunnableConfig & { durability?: string; checkpointDuring?: boolean; writer?: object };

/** The root checkpoint from which each run began, by the run's `writer`. */
const runStarts = new WeakMap<object, { threadId: unknown; checkpointId: string | undefined }>();

export function recordRunStart({ writer, configurable }: RunConfig, checkpointId: string | undefined): void {
  if (writer) runStarts.set(writer, { threadId: configurable?.thread_id, checkpointId });
}

/** Returns the dependency of a subgraph's checkpoint on the root graph, if there is one. */
export function getRootDependencies(config: RunConfig, metadata: Partial<CheckpointMetadata>): Dependency[] {
  let checkpointId = metadata.parents?.[""];
  const durability: unknown = config.durability ?? config.configurable?.__pregel_durability;
  // Such a run stores no root checkpoint before its end, so a subgraph cannot wait for one.
  if (durability === "exit" || config.checkpointDuring === false) {
    const start = config.writer && runStarts.get(config.writer);
    checkpointId = start?.threadId === config.configurable?.thread_id ? start?.checkpointId : undefined;
  }
  return checkpointId === undefined ? [] : [{ namespace: "", checkpointId }];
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
    this.observeLog(log);
    const hasSeenLoss = this.#lostIds.size > 0;
    return dependencies.filter((dependency) => !log.isKnown(dependency) && (hasSeenLoss || dependency.isRequired));
  }
}
