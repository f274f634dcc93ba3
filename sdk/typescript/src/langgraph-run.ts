// Keeps a run from storing history that its thread has lost, by a deletion or a restore, since the run read it.
//
// A deletion loses the whole log and a restore a suffix, so a thread that has the last checkpoints that a run has seen
// also has the earlier ones. Each write of a run is conditional on them, and never waits.
import type { RunnableConfig } from "@langchain/core/runnables";
import { type CheckpointKey, createKey, type TaskWrite, type ThreadLog } from "./langgraph-log.js";
import { findLastPosition, type Position } from "./langgraph-order.js";
import { createId, RunOrder } from "./langgraph-overlap.js";

type WriteKey = Pick<TaskWrite, "taskId" | "writeIndex">;

/** The property of `configurable` that holds the run. LangGraph copies it to the configs of writes and subgraphs. */
const runKey = Symbol("qcommit.run");

/** LangGraph adds `writer` to its own copy of a run's config, so a config without it is never modified. */
type RunConfig = Omit<RunnableConfig, "configurable"> & {
  writer?: object;
  durability?: string;
  checkpointDuring?: boolean;
  configurable?: Record<string, unknown> & { [runKey]?: GraphRun };
};

/**
 * If an invocation names a subgraph's checkpoint, LangGraph reads with a copy of the config that nothing inherits.
 * Its writes and subgraphs find their run by the `writer` of the outermost graph.
 */
const runsByWriter = new WeakMap<object, GraphRun>();

/** Reports whether `config` belongs to an invocation of a graph, even if `getRun` does not know its run. */
export function isRunConfig({ writer }: RunConfig): boolean {
  return writer !== undefined;
}

export function hasExitDurability({ durability, checkpointDuring, configurable }: RunConfig): boolean {
  return checkpointDuring === false || (durability ?? configurable?.__pregel_durability) === "exit";
}

/** A graph that a node invokes on another thread inherits the ID of the enclosing thread's checkpoint. */
export function hasInheritedCheckpointId({ configurable = {} }: RunConfig): boolean {
  const checkpointMap = configurable.checkpoint_map as Record<string, string> | undefined;
  return configurable.__pregel_read !== undefined && checkpointMap?.[""] === configurable.checkpoint_id;
}

/** Returns the run to which `config` belongs, if it is known. */
export function getRun({ writer, configurable }: RunConfig): GraphRun | undefined {
  if (!writer || !configurable) return undefined;
  return [configurable[runKey], runsByWriter.get(writer)].find((run) => run?.threadId === configurable.thread_id);
}

/** Like `getRun`, for a read. The read of the outermost graph that has a checkpointer starts a run. */
export function attachRun(config: RunConfig, threadId: string): GraphRun | undefined {
  const { writer, configurable } = config;
  if (!writer || !configurable) return undefined;
  const isNested = configurable.__pregel_read !== undefined;
  const isSubgraph = isNested && configurable.__pregel_checkpointer !== undefined;
  let run = configurable[runKey] ?? runsByWriter.get(writer);
  // LangGraph reads the latest checkpoint too, with a copy of the config of its first read.
  const isFirstRead = !configurable[runKey] || configurable[runKey] !== runsByWriter.get(writer);
  if (!isSubgraph || (run && run.threadId !== threadId)) run = new GraphRun(threadId);
  if (run && !isNested && isFirstRead) runsByWriter.set(writer, run);
  configurable[runKey] = run;
  return run;
}

/** The records that one invocation of a graph, with its subgraphs, has read or stored. */
export class GraphRun {
  /** Why a write was refused. LangGraph continues after a failed background write, and must store nothing more. */
  refusalReason: string | undefined;
  readonly id = createId();
  readonly order = new RunOrder();
  hasLoadedRoot = false;
  #lastSeenKeys: CheckpointKey[] = [];
  /** By the key of their checkpoint. */
  readonly #writeKeys = new Map<string, Set<string>>();
  /** The last position that the run's subgraphs have stored under each checkpoint, by its namespace and its ID. */
  readonly #enclosedPositions = new Map<string, Map<string, Position>>();

  constructor(readonly threadId: string) {}

  /** A lost checkpoint is never replaced, so that it also fails all later writes. */
  observeLog(log: ThreadLog): void {
    this.order.observeLog(log);
    if (!this.findLostCheckpoint(log)) this.#lastSeenKeys = log.getLastKeys();
  }

  findLostCheckpoint(log: ThreadLog): CheckpointKey | undefined {
    return this.#lastSeenKeys.find((key) => !log.isKnown(key));
  }

  /**
   * Reports whether this run created the bound of its replay, which then follows all stored checkpoints.
   * The only other bounds are the root graph's checkpoint that the run loaded, and its parent.
   */
  isUnstoredCheckpoint(log: ThreadLog, boundId: string): boolean {
    if (!this.hasLoadedRoot || log.isReferenced({ namespace: "", checkpointId: boundId })) return false;
    return log.findCheckpoints(undefined, boundId).length === 0;
  }

  addEnclosedPosition(enclosingIds: Record<string, string>, position: Position): void {
    for (const [namespace, checkpointId] of Object.entries(enclosingIds)) {
      const positions = this.#enclosedPositions.get(namespace) ?? new Map<string, Position>();
      positions.set(checkpointId, findLastPosition([positions.get(checkpointId) ?? [], position]));
      this.#enclosedPositions.set(namespace, positions);
    }
  }

  /**
   * Returns the positions of the subgraphs whose results a checkpoint has: those under `parentId`, or without it under
   * every other checkpoint. The IDs do not show that order after a backward step of the clock.
   */
  findEnclosedPositions(namespace: string, checkpointId: string, parentId: string | undefined): Position[] {
    const positions = this.#enclosedPositions.get(namespace) ?? new Map<string, Position>();
    if (parentId !== undefined) return [positions.get(parentId) ?? []];
    return [...positions].flatMap(([enclosingId, position]) => (enclosingId === checkpointId ? [] : [position]));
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
