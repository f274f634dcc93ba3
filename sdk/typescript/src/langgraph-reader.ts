// Builds LangGraph's objects from the log of a thread.
import {
  type BaseCheckpointSaver,
  type Checkpoint,
  type CheckpointMetadata,
  type CheckpointPendingWrite,
  type CheckpointTuple,
  maxChannelVersion,
  type SerializerProtocol,
  TASKS,
} from "@langchain/langgraph-checkpoint";
import { HistoryChangedError } from "./errors.js";
import { createConfig } from "./langgraph-arguments.js";
import type { StoredValue } from "./langgraph-chunks.js";
import { findTruncatedChannel, findUnresolvedChannels, getDeltaChannels } from "./langgraph-deltas.js";
import type { ChannelValue, CheckpointRecord, TaskWrite, ThreadLog } from "./langgraph-log.js";
import type { PositionedCheckpoint } from "./langgraph-order.js";

export type DeltaHistories = Awaited<ReturnType<BaseCheckpointSaver["getDeltaChannelHistory"]>>;

/**
 * What rebuilds a delta channel: its last snapshot and the later writes, from the nearest `ancestorCount` ancestors.
 */
interface StoredHistory {
  seed?: StoredValue;
  writes: TaskWrite[];
  ancestorCount: number;
}

type CheckpointFilter = (record: CheckpointRecord) => Promise<boolean>;

/** With durability "exit", LangGraph stores a first run's initial checkpoint at the end, as a stub with this `step`. */
export const stubStep = -2;

/** Reports whether a subgraph keeps its state between invocations. The namespace of any other has a task ID. */
export function isStatefulSubgraph(namespace: string): boolean {
  return namespace !== "" && !namespace.includes(":");
}

/** Returns the checkpoints under which a subgraph ran, by namespace. An update or a fork only copies its `parents`. */
export function getEnclosingIds({ source, parents }: Partial<CheckpointMetadata>): Record<string, string> {
  return source === "update" || source === "fork" ? {} : (parents ?? {});
}

export class ThreadReader {
  constructor(
    readonly log: ThreadLog,
    private readonly serde: SerializerProtocol,
  ) {}

  async loadValue<Value>(value: StoredValue): Promise<Value> {
    return (await this.serde.loadsTyped(value.type, new Uint8Array(this.log.chunks.decodeValue(value)))) as Value;
  }

  /** An undefined `checkpointId` selects the latest complete checkpoint. */
  async findCheckpoint(namespace: string, checkpointId?: string): Promise<CheckpointRecord | undefined> {
    if (checkpointId !== undefined) {
      const record = this.log.getCheckpoint(namespace, checkpointId);
      return record && !(await this.#isTruncatedAncestor(record)) ? record : undefined;
    }
    const latest = this.log.latestCheckpoints.get(namespace);
    if (!latest || (await this.#checkCompleteness(latest, new Set()))) return latest;
    for await (const record of this.listCheckpoints(namespace)) return record;
    return undefined;
  }

  /**
   * Yields the complete checkpoints, newest first. An undefined argument matches every checkpoint.
   *
   * Without a `namespace`, it includes the truncated ancestors, which a copy of the thread needs. LangGraph passes a
   * namespace whenever it loads the state of the listed checkpoints.
   */
  async *listCheckpoints(
    namespace?: string,
    checkpointId?: string,
    beforeId?: string,
  ): AsyncGenerator<CheckpointRecord> {
    const isBefore = beforeId === undefined ? undefined : this.createBeforeFilter(beforeId);
    const damagedChannels = new Set<string>();
    for (const record of this.log.findCheckpoints(namespace, checkpointId)) {
      if (isBefore && !(await isBefore(record))) continue;
      const isComplete = await this.#checkCompleteness(record, damagedChannels);
      if (isComplete && (namespace === undefined || !(await this.#isTruncatedAncestor(record)))) yield record;
    }
  }

  createBeforeFilter(beforeId: string): CheckpointFilter {
    const [bound] = this.log.findCheckpoints(undefined, beforeId);
    // Only its ID relates a checkpoint of another thread, or a pruned one, to this log.
    return async (record) => (bound ? this.isBefore(record, bound) : record.checkpointId < beforeId);
  }

  /** Returns the newest checkpoint of `namespace` for which `isBefore` holds, and the next newer one. */
  async findBoundary(
    namespace: string,
    isBefore: CheckpointFilter,
  ): Promise<{ previous?: CheckpointRecord; next?: CheckpointRecord }> {
    let next: CheckpointRecord | undefined;
    for await (const record of this.listCheckpoints(namespace)) {
      if (await isBefore(record)) return { previous: record, next };
      next = record;
    }
    return { next };
  }

  /** Throws `HistoryChangedError` if the last checkpoint of a subgraph before `beforeId` may have been pruned. */
  async checkReplay(namespace: string, beforeId: string): Promise<void> {
    if (!isStatefulSubgraph(namespace)) return;
    const { next } = await this.findBoundary(namespace, this.createBeforeFilter(beforeId));
    const state = `the state of subgraph ${JSON.stringify(namespace)} before checkpoint ${beforeId}`;
    if (next?.parentId !== undefined && !(await this.findCheckpoint(namespace, next.parentId))) {
      throw new HistoryChangedError(`${state} was pruned`);
    }
  }

  /** Returns undefined if the values of a format 1 thread were deleted before its log. */
  async loadTuple(threadId: string, record: CheckpointRecord): Promise<CheckpointTuple | undefined> {
    const { namespace, checkpointId, parentId } = record;
    const writes = this.log.getWrites(namespace, checkpointId);
    const checkpoint = await this.loadValue<PositionedCheckpoint>(record.checkpoint);
    const follows = this.log.getPosition(record).slice(0, -1);
    if (follows.length > 0) checkpoint.qcommit_follows = follows;
    const values: [string, unknown][] = [];
    for (const { channel, value } of this.log.getValues(record, checkpoint.channel_versions)) {
      if (!value) return undefined;
      values.push([channel, await this.loadValue(value)]);
    }
    checkpoint.channel_values = { ...checkpoint.channel_values, ...Object.fromEntries(values) };
    if (checkpoint.v < 4 && parentId !== undefined) {
      await this.#migratePendingSends(checkpoint, this.log.getWrites(namespace, parentId));
    }
    return {
      config: createConfig(threadId, namespace, checkpointId),
      checkpoint,
      pendingWrites: await this.#loadWrites(writes),
      metadata: await this.loadValue<CheckpointMetadata>(record.metadata),
      ...(parentId !== undefined && { parentConfig: createConfig(threadId, namespace, parentId) }),
    };
  }

  async loadDeltaHistories(record: CheckpointRecord | undefined, channels: string[]): Promise<DeltaHistories> {
    const truncatedChannel = record && (await findTruncatedChannel(this, record, channels));
    if (record && truncatedChannel !== undefined) {
      throw new HistoryChangedError(
        `the history of channel ${JSON.stringify(truncatedChannel)} before checkpoint ${record.checkpointId} was pruned`,
      );
    }
    const ancestors = record ? this.log.getAncestors(record) : [];
    const entries = channels.map(async (channel) => {
      const { seed, writes } = await this.#findHistory(ancestors, channel);
      const history = { writes: await this.#loadWrites(writes), ...(seed && { seed: await this.loadValue(seed) }) };
      return [channel, history] as const;
    });
    return Object.fromEntries(await Promise.all(entries));
  }

  async isBefore(record: CheckpointRecord, bound: CheckpointRecord): Promise<boolean> {
    const ownBound = this.log.getCheckpoint(record.namespace, bound.checkpointId);
    if (ownBound) return this.log.compareOrder(record, ownBound) < 0;
    // A subgraph's checkpoint can overtake the one of the enclosing graph under which it ran, so that one is compared.
    const enclosingId = await this.getEnclosingId(record, bound.namespace);
    const enclosing = this.log.getCheckpoint(bound.namespace, enclosingId ?? "");
    const hasLaterId = !enclosing && (enclosingId ?? "") > bound.checkpointId;
    if (hasLaterId && (await this.loadValue<CheckpointMetadata>(bound.metadata)).step === stubStep) return false;
    // A later run can replay an earlier checkpoint.
    if (this.log.compareOrder(record, bound) > 0) return false;
    return this.log.compareOrder(enclosing ?? record, bound) < 0;
  }

  async getEnclosingId(record: CheckpointRecord, namespace: string): Promise<string | undefined> {
    return getEnclosingIds(await this.loadValue(record.metadata))[namespace];
  }

  /**
   * Reports whether a prune kept `record` for one delta channel of a descendant, but removed the history of another.
   * It then counts as pruned. A latest checkpoint never does, because its thread would appear to be empty.
   */
  async #isTruncatedAncestor(record: CheckpointRecord): Promise<boolean> {
    if (record === this.log.latestCheckpoints.get(record.namespace)) return false;
    const channels = getDeltaChannels(await this.loadValue(record.metadata));
    return (await findTruncatedChannel(this, record, channels)) !== undefined;
  }

  /**
   * Reports whether the log has all that `record` refers to. SDK 0.1.0 could refer to records that a restore had lost.
   *
   * A lost value looks like an empty channel. So this adds the channels that lack a chunk to `damagedChannels`, and
   * an earlier checkpoint after the same gap in the log is incomplete if it has no value for one of them.
   */
  async #checkCompleteness(record: CheckpointRecord, damagedChannels: Set<string>): Promise<boolean> {
    if (!this.hasChunks([record.checkpoint, record.metadata])) return false;
    const versions = (await this.loadValue<Checkpoint>(record.checkpoint)).channel_versions;
    const values = this.log.getValues(record, versions);
    const damagedValues = values.filter(({ value }) => value && !this.hasChunks([value]));
    for (const { channel } of damagedValues) damagedChannels.add(channel);
    if (damagedValues.length > 0 || !this.#hasCompleteWrites(record)) return false;
    if (!this.log.isDetached(record)) return true;
    const isLost = (name: string) => Object.hasOwn(versions, name) && !values.some(({ channel }) => channel === name);
    if ([...damagedChannels].some(isLost)) return false;
    const hasDeltas = getDeltaChannels(await this.loadValue(record.metadata)).length > 0;
    return (
      !hasDeltas || (await this.findRequiredAncestors(record)).every((ancestor) => this.#hasCompleteWrites(ancestor))
    );
  }

  #hasCompleteWrites({ namespace, checkpointId }: CheckpointRecord): boolean {
    return this.hasChunks(this.log.getWrites(namespace, checkpointId).map(({ value }) => value));
  }

  hasChunks(values: StoredValue[]): boolean {
    return values.every((value) => this.log.chunks.hasChunks(value));
  }

  async findRequiredAncestors(record: CheckpointRecord): Promise<CheckpointRecord[]> {
    const ancestors = this.log.getAncestors(record);
    const channels = new Set<string>();
    for (const { metadata } of [record, ...ancestors]) {
      for (const channel of getDeltaChannels(await this.loadValue(metadata))) channels.add(channel);
    }
    for (const { channel } of await this.findValues(record)) channels.delete(channel);
    const histories = await Promise.all(Array.from(channels, (channel) => this.#findHistory(ancestors, channel)));
    const { v: checkpointFormat } = await this.loadValue<Checkpoint>(record.checkpoint);
    // See #migratePendingSends.
    const minCount = checkpointFormat < 4 ? 1 : 0;
    let count = Math.max(minCount, ...histories.map(({ ancestorCount }) => ancestorCount));
    // The oldest one must show that a channel without a snapshot has no earlier write.
    const unseededChannels = [...channels].filter((_, index) => !histories[index]?.seed);
    for (; count < ancestors.length; count++) {
      const unresolved = await findUnresolvedChannels(this, ancestors[count - 1] ?? record);
      if (!unseededChannels.some((channel) => unresolved.includes(channel))) break;
    }
    return ancestors.slice(0, count);
  }

  async #findHistory(ancestors: CheckpointRecord[], channel: string): Promise<StoredHistory> {
    const writeGroups: TaskWrite[][] = [];
    let seed: StoredValue | undefined;
    for (const record of ancestors) {
      const writes = this.log.getWrites(record.namespace, record.checkpointId);
      writeGroups.push(writes.filter((write) => write.channel === channel));
      seed = (await this.findValues(record)).find((value) => value.channel === channel)?.value;
      if (seed) break;
    }
    const ancestorCount = seed ? writeGroups.length : writeGroups.findLastIndex((writes) => writes.length > 0) + 1;
    return { seed, writes: writeGroups.reverse().flat(), ancestorCount };
  }

  async findValues(record: CheckpointRecord): Promise<ChannelValue[]> {
    return this.log.getValues(record, (await this.loadValue<Checkpoint>(record.checkpoint)).channel_versions);
  }

  #loadWrites(writes: TaskWrite[]): Promise<CheckpointPendingWrite[]> {
    return Promise.all(
      writes.map(async ({ taskId, channel, value }): Promise<CheckpointPendingWrite> => {
        return [taskId, channel, await this.loadValue(value)];
      }),
    );
  }

  /** Before checkpoint format 4, pending sends were writes of the parent checkpoint. */
  async #migratePendingSends(checkpoint: Checkpoint, parentWrites: TaskWrite[]): Promise<void> {
    const sends = parentWrites.filter(({ channel }) => channel === TASKS).map(({ value }) => this.loadValue(value));
    const versions = Object.values(checkpoint.channel_versions);
    checkpoint.channel_values[TASKS] = await Promise.all(sends);
    checkpoint.channel_versions[TASKS] = versions.length > 0 ? maxChannelVersion(...versions) : 1;
  }
}
