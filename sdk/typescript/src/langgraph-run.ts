// Keeps a run from storing history that its thread has lost, by a deletion or a restore, since the run read it.
//
// A deletion loses the whole log and a restore a suffix, so a thread that has the last checkpoints that a run has seen
// also has the earlier ones. Each write of a run is conditional on them, and never waits.
import type { RunnableConfig } from "@langchain/core/runnables";
import { type CheckpointKey, createKey, type TaskWrite, type ThreadLog } from "./langgraph-log.js";
import { RunOrder } from "./langgraph-order.js";

type WriteKey = Pick<TaskWrite, "taskId" | "writeIndex">;

/** The property of `configurable` that holds the run. LangGraph copies it to the configs of writes and subgraphs. */
const runKey = Symbol("qcommit.run");

/** LangGraph adds `writer` to its own copy of a run's config, so a config without it is never modified. */
type RunConfig = Omit<RunnableConfig, "configurable"> & {
  writer?: unknown;
  configurable?: Record<string, unknown> & { [runKey]?: GraphRun };
};

/** Returns the run to which `config` belongs, if it is known. */
export function getRun({ writer, configurable }: RunConfig): GraphRun | undefined {
  const run = configurable?.[runKey];
  return writer && run?.threadId === configurable?.thread_id ? run : undefined;
}

/** Like `getRun`, for a read. The read of the outermost graph that has a checkpointer starts a run. */
export function attachRun(config: RunConfig, threadId: string): GraphRun | undefined {
  const { writer, configurable } = config;
  if (!writer || !configurable) return undefined;
  const isSubgraph = configurable.__pregel_read !== undefined && configurable.__pregel_checkpointer !== undefined;
  const hasOtherThread = (configurable[runKey]?.threadId ?? threadId) !== threadId;
  if (!isSubgraph || hasOtherThread) configurable[runKey] = new GraphRun(threadId);
  return configurable[runKey];
}

/** The records that one invocation of a graph, with its subgraphs, has read or stored. */
export class GraphRun {
  /** Why a write was refused. LangGraph continues after a failed background write, and must store nothing more. */
  refusalReason: string | undefined;
  readonly order = new RunOrder();
  #lastSeenKeys: CheckpointKey[] = [];
  /** By the key of their checkpoint. */
  readonly #writeKeys = new Map<string, Set<string>>();

  constructor(readonly threadId: string) {}

  /** A lost checkpoint is never replaced, so that it also fails all later writes. */
  observeLog(log: ThreadLog): void {
    this.order.observeLog(log);
    if (!this.findLostCheckpoint(log)) this.#lastSeenKeys = log.getLastKeys();
  }

  findLostCheckpoint(log: ThreadLog): CheckpointKey | undefined {
    return this.#lastSeenKeys.find((key) => !log.isKnown(key));
  }

  addWrites({ namespace, checkpointId }: CheckpointKey, writes: WriteKey[]): void {
    const keys = this.#writeKeys.get(createKey(namespace, checkpointId)) ?? new Set();
    for (const { taskId, writeIndex } of writes) keys.add(createKey(taskId, writeIndex));
    this.#writeKeys.set(createKey(namespace, checkpointId), keys);
  }

  releaseWrites({ namespace, checkpointId }: CheckpointKey): void {
    this.#writeKeys.delete(createKey(namespace, checkpointId));
  }

  hasLostWrites(log: ThreadLog, { namespace, checkpointId }: CheckpointKey): boolean {
    const keys = new Set(this.#writeKeys.get(createKey(namespace, checkpointId)));
    for (const write of log.getWrites(namespace, checkpointId)) keys.delete(createKey(write.taskId, write.writeIndex));
    return keys.size > 0;
  }
}
