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
import { createConfig } from "./langgraph-arguments.js";
import type { StoredValue } from "./langgraph-chunks.js";
import {
  type ChannelValue,
  type CheckpointRecord,
  getStoredValues,
  type TaskWrite,
  type ThreadLog,
  type ThreadRecord,
} from "./langgraph-log.js";

export type DeltaHistories = Awaited<ReturnType<BaseCheckpointSaver["getDeltaChannelHistory"]>>;

/**
 * What rebuilds a delta channel: its last snapshot and the later writes, from the nearest `ancestorCount` ancestors.
 */
interface StoredHistory {
  seed?: StoredValue;
  writes: TaskWrite[];
  ancestorCount: number;
}

/** Returns the channels that LangGraph rebuilds from the ancestors of a checkpoint. */
export function getDeltaChannels(metadata: CheckpointMetadata): string[] {
  return Object.keys(metadata.counters_since_delta_snapshot ?? {});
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
    if (checkpointId !== undefined) return this.log.getCheckpoint(namespace, checkpointId);
    const latest = this.log.latestCheckpoints.get(namespace);
    if (!latest || (await this.#checkCompleteness(latest, new Set()))) return latest;
    for await (const record of this.listCheckpoints(namespace)) return record;
    return undefined;
  }

  /** Yields the complete checkpoints, newest first. An undefined argument matches every checkpoint. */
  async *listCheckpoints(
    namespace?: string,
    checkpointId?: string,
    beforeId?: string,
  ): AsyncGenerator<CheckpointRecord> {
    const [bound] = beforeId === undefined ? [] : this.log.findCheckpoints(undefined, beforeId);
    const damagedChannels = new Set<string>();
    for (const record of this.log.findCheckpoints(namespace, checkpointId)) {
      if (beforeId !== undefined) {
        // Only its ID relates a checkpoint of another thread, or a pruned one, to this log.
        const isBefore = bound ? await this.#isBefore(record, bound) : record.checkpointId < beforeId;
        if (!isBefore) continue;
      }
      const isComplete = await this.#checkCompleteness(record, damagedChannels);
      if (isComplete) yield record;
    }
  }

  /** Returns undefined if the values of a format 1 thread were deleted before its log. */
  async loadTuple(threadId: string, record: CheckpointRecord): Promise<CheckpointTuple | undefined> {
    const { namespace, checkpointId, parentId } = record;
    const writes = this.log.getWrites(namespace, checkpointId);
    const checkpoint = await this.loadValue<Checkpoint>(record.checkpoint);
    const values: [string, unknown][] = [];
    for (const { channel, value } of this.log.getValues(record, checkpoint.channel_versions)) {
      if (!value) return undefined;
      values.push([channel, await this.loadValue(value)]);
    }
    checkpoint.channel_values = Object.fromEntries(values);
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
    const ancestors = record ? this.log.getAncestors(record) : [];
    const entries = channels.map(async (channel) => {
      const { seed, writes } = await this.#findHistory(ancestors, channel);
      const history = { writes: await this.#loadWrites(writes), ...(seed && { seed: await this.loadValue(seed) }) };
      return [channel, history] as const;
    });
    return Object.fromEntries(await Promise.all(entries));
  }

  /** Returns the latest checkpoint of each namespace, the ancestors that its delta channels need, and their writes. */
  async selectLatestRecords(): Promise<ThreadRecord[]> {
    const checkpoints = new Set<CheckpointRecord>();
    for (const namespace of this.log.latestCheckpoints.keys()) {
      const latest = await this.findCheckpoint(namespace);
      if (!latest) continue;
      for (const record of [latest, ...(await this.#findRequiredAncestors(latest))]) checkpoints.add(record);
    }
    const records: ThreadRecord[] = [];
    const namespacesPastLatest = new Set<string>();
    for (const record of this.log.getRecords()) {
      const { namespace, checkpointId } = record;
      if (record === this.log.latestCheckpoints.get(namespace)) namespacesPastLatest.add(namespace);
      const checkpoint = this.log.getCheckpoint(namespace, checkpointId);
      const isRetained = checkpoint
        ? checkpoints.has(checkpoint)
        : this.#mayGetCheckpoint(record, namespacesPastLatest.has(namespace));
      if (!isRetained) continue;
      records.push(record.kind === "writes" ? record : { ...record, values: await this.#findValues(record) });
    }
    return records;
  }

  /**
   * A running graph can store writes before their checkpoint. They are those of a crashed run only if the latest
   * checkpoint is later both in the log and by its ID.
   */
  #mayGetCheckpoint(writes: ThreadRecord, followsLatest: boolean): boolean {
    if (this.log.isKnown(writes) || !this.#hasChunks(getStoredValues(writes))) return false;
    return (
      followsLatest || writes.checkpointId > (this.log.latestCheckpoints.get(writes.namespace)?.checkpointId ?? "")
    );
  }

  async #isBefore(record: CheckpointRecord, bound: CheckpointRecord): Promise<boolean> {
    const ownBound = this.log.getCheckpoint(record.namespace, bound.checkpointId);
    if (ownBound) return this.log.compareOrder(record, ownBound) < 0;
    // A subgraph's checkpoint can overtake the one of the enclosing graph under which it ran, so that one is compared.
    const { parents } = await this.loadValue<Partial<CheckpointMetadata>>(record.metadata);
    const enclosing = this.log.getCheckpoint(bound.namespace, parents?.[bound.namespace] ?? "");
    return this.log.compareOrder(enclosing ?? record, bound) < 0;
  }

  /**
   * Reports whether the log has all that `record` refers to. SDK 0.1.0 could refer to records that a restore had lost.
   *
   * A lost value looks like an empty channel. So this adds the channels that lack a chunk to `damagedChannels`, and
   * an earlier checkpoint after the same gap in the log is incomplete if it has no value for one of them.
   */
  async #checkCompleteness(record: CheckpointRecord, damagedChannels: Set<string>): Promise<boolean> {
    if (!this.#hasChunks([record.checkpoint, record.metadata])) return false;
    const versions = (await this.loadValue<Checkpoint>(record.checkpoint)).channel_versions;
    const values = this.log.getValues(record, versions);
    const damagedValues = values.filter(({ value }) => value && !this.#hasChunks([value]));
    for (const { channel } of damagedValues) damagedChannels.add(channel);
    if (damagedValues.length > 0 || !this.#hasCompleteWrites(record)) return false;
    if (!this.log.isDetached(record)) return true;
    const isLost = (name: string) => Object.hasOwn(versions, name) && !values.some(({ channel }) => channel === name);
    if ([...damagedChannels].some(isLost)) return false;
    const hasDeltas = getDeltaChannels(await this.loadValue(record.metadata)).length > 0;
    return (
      !hasDeltas || (await this.#findRequiredAncestors(record)).every((ancestor) => this.#hasCompleteWrites(ancestor))
    );
  }

  #hasCompleteWrites({ namespace, checkpointId }: CheckpointRecord): boolean {
    return this.#hasChunks(this.log.getWrites(namespace, checkpointId).map(({ value }) => value));
  }

  #hasChunks(values: StoredValue[]): boolean {
    return values.every((value) => this.log.chunks.hasChunks(value));
  }

  async #findRequiredAncestors(record: CheckpointRecord): Promise<CheckpointRecord[]> {
    const ancestors = this.log.getAncestors(record);
    const channels = new Set<string>();
    for (const { metadata } of [record, ...ancestors]) {
      for (const channel of getDeltaChannels(await this.loadValue(metadata))) channels.add(channel);
    }
    for (const { channel } of await this.#findValues(record)) channels.delete(channel);
    const histories = await Promise.all(Array.from(channels, (channel) => this.#findHistory(ancestors, channel)));
    const { v: checkpointFormat } = await this.loadValue<Checkpoint>(record.checkpoint);
    // See #migratePendingSends.
    const minCount = checkpointFormat < 4 ? 1 : 0;
    return ancestors.slice(0, Math.max(minCount, ...histories.map(({ ancestorCount }) => ancestorCount)));
  }

  async #findHistory(ancestors: CheckpointRecord[], channel: string): Promise<StoredHistory> {
    const writeGroups: TaskWrite[][] = [];
    let seed: StoredValue | undefined;
    for (const record of ancestors) {
      const writes = this.log.getWrites(record.namespace, record.checkpointId);
      writeGroups.push(writes.filter((write) => write.channel === channel));
      seed = (await this.#findValues(record)).find((value) => value.channel === channel)?.value;
      if (seed) break;
    }
    const ancestorCount = seed ? writeGroups.length : writeGroups.findLastIndex((writes) => writes.length > 0) + 1;
    return { seed, writes: writeGroups.reverse().flat(), ancestorCount };
  }

  async #findValues(record: CheckpointRecord): Promise<ChannelValue[]> {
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
