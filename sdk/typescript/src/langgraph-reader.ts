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
import type { ChannelValue, CheckpointRecord, TaskWrite, ThreadLog, ThreadRecord } from "./langgraph-log.js";

export type DeltaHistories = Awaited<ReturnType<BaseCheckpointSaver["getDeltaChannelHistory"]>>;

/** What rebuilds a delta channel: its last snapshot and the later writes, from the nearest `ancestorCount` ancestors. */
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
    for (const latest of this.log.latestCheckpoints.values()) {
      for (const record of [latest, ...(await this.#findRequiredAncestors(latest))]) checkpoints.add(record);
    }
    const records: ThreadRecord[] = [];
    for (const record of this.log.getRecords()) {
      const checkpoint = this.log.getCheckpoint(record.namespace, record.checkpointId);
      // A running graph can store writes before their checkpoint.
      const isRetained = checkpoint
        ? checkpoints.has(checkpoint)
        : !this.log.isPruned(record.namespace, record.checkpointId);
      if (!isRetained) continue;
      records.push(record.kind === "writes" ? record : { ...record, values: await this.#findValues(record) });
    }
    return records;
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
