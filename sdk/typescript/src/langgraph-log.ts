// The records of a LangGraph thread, and their index. Each record is one JSON message.
import { type ChannelVersions, compareWritesSortKeys, writesSortKey } from "@langchain/langgraph-checkpoint";
import type { SessionState } from "./cached-session.js";
import { ChunkIndex, type ChunksRecord, formatVersion, type StoredValue } from "./langgraph-chunks.js";
import type { Version1Record } from "./langgraph-version1.js";

/** One version of a channel. */
export interface ChannelValue {
  channel: string;
  version: ChannelVersions[string];
  /** Absent if the session of values of a format 1 thread had been deleted. */
  value?: StoredValue;
}

export interface CheckpointRecord {
  formatVersion: 2;
  kind: "checkpoint";
  namespace: string;
  checkpointId: string;
  parentId?: string;
  /** The checkpoint without its channel values. */
  checkpoint: StoredValue;
  metadata: StoredValue;
  /** The channel versions that this checkpoint added. */
  values: ChannelValue[];
}

export interface Write {
  /** Negative for LangGraph's special channels, such as errors and interrupts. */
  writeIndex: number;
  channel: string;
  value: StoredValue;
}

/** Pending writes of one task. */
export interface WritesRecord {
  formatVersion: 2;
  kind: "writes";
  namespace: string;
  checkpointId: string;
  taskId: string;
  taskPath: string;
  writes: Write[];
}

export type ThreadRecord = CheckpointRecord | WritesRecord;
export type TaskWrite = Write & Pick<WritesRecord, "taskId" | "taskPath">;

const createKey = (...parts: (string | number)[]) => JSON.stringify(parts);

function getStoredValues(record: ThreadRecord): StoredValue[] {
  if (record.kind === "writes") return record.writes.map(({ value }) => value);
  return [record.checkpoint, record.metadata, ...record.values.flatMap(({ value }) => value ?? [])];
}

/** An index of the records of one thread. */
export class ThreadLog implements SessionState {
  readonly chunks = new ChunkIndex();
  /** The format 1 records that have not been converted. */
  readonly version1Records: Version1Record[] = [];
  hasVersion1Records = false;
  /** The checkpoint with the greatest ID, by namespace. */
  readonly latestCheckpoints = new Map<string, CheckpointRecord>();
  readonly #checkpoints = new Map<string, CheckpointRecord>();
  readonly #writes = new Map<string, WritesRecord[]>();
  readonly #values = new Map<string, ChannelValue>();

  applyRecord(record: ThreadRecord | ChunksRecord | Version1Record): boolean {
    if (record.formatVersion === 1 && ["checkpoint", "write"].includes(record.kind)) {
      this.version1Records.push(record);
      this.hasVersion1Records = true;
    } else if (record.formatVersion !== formatVersion) return false;
    else if (!["chunks", "writes", "checkpoint"].includes(record.kind)) return false;
    else if (record.kind === "chunks") this.chunks.addRecord(record);
    else if (record.kind === "writes") this.#addWrites(record);
    else this.#addCheckpoint(record);
    return true;
  }

  getRecords(): ThreadRecord[] {
    return [...this.#checkpoints.values(), ...this.#writes.values()].flat();
  }

  /** Returns a self-contained log: `records`, after the chunks that they use. */
  exportRecords(records = this.getRecords()): object[] {
    return [...this.chunks.exportChunks(records.flatMap(getStoredValues)), ...records];
  }

  /** An undefined `checkpointId` selects the latest checkpoint. */
  getCheckpoint(namespace: string, checkpointId: string | undefined): CheckpointRecord | undefined {
    if (checkpointId === undefined) return this.latestCheckpoints.get(namespace);
    return this.#checkpoints.get(createKey(namespace, checkpointId));
  }

  /** Reports whether a checkpoint is missing although a later one exists. */
  isPruned(namespace: string, checkpointId: string): boolean {
    const latestId = this.latestCheckpoints.get(namespace)?.checkpointId ?? "";
    return checkpointId < latestId && !this.getCheckpoint(namespace, checkpointId);
  }

  /** Returns the newest checkpoint first. An undefined `namespace` or `checkpointId` matches every checkpoint. */
  findCheckpoints(namespace: string | undefined, checkpointId: string | undefined): CheckpointRecord[] {
    return [...this.#checkpoints.values()]
      .filter((record) => record.namespace === (namespace ?? record.namespace))
      .filter((record) => record.checkpointId === (checkpointId ?? record.checkpointId))
      .sort((a, b) => (a.checkpointId < b.checkpointId ? 1 : -1));
  }

  /** Returns the parent first. */
  getAncestors(record: CheckpointRecord): CheckpointRecord[] {
    // The iteration visits the added elements, and ends at a cycle.
    const chain = new Set([record]);
    for (const { namespace, parentId } of chain) {
      const parent = parentId && this.getCheckpoint(namespace, parentId);
      if (parent) chain.add(parent);
    }
    return [...chain].slice(1);
  }

  /** Prefers the values that `record` added, because a caller's versions need not differ between forks. */
  getValues(record: CheckpointRecord, versions: ChannelVersions): ChannelValue[] {
    const ownValues = new Map(record.values.map((value) => [value.channel, value]));
    return Object.entries(versions).flatMap(([channel, version]) => {
      const ownValue = ownValues.get(channel);
      return ownValue?.version === version ? ownValue : (this.getValue(record.namespace, channel, version) ?? []);
    });
  }

  getValue(namespace: string, channel: string, version: ChannelValue["version"]): ChannelValue | undefined {
    return this.#values.get(createKey(namespace, channel, version));
  }

  /** Returns the pending writes of a checkpoint in the order in which LangGraph applies them. */
  getWrites(namespace: string, checkpointId: string): TaskWrite[] {
    const taskWrites = new Map<string, TaskWrite>();
    for (const { taskId, taskPath, writes } of this.#writes.get(createKey(namespace, checkpointId)) ?? []) {
      for (const write of writes) {
        // A repeated write replaces the first only on a special channel.
        const key = createKey(taskId, write.writeIndex);
        if (write.writeIndex < 0 || !taskWrites.has(key)) taskWrites.set(key, { ...write, taskId, taskPath });
      }
    }
    const getSortKey = (write: TaskWrite) => writesSortKey(write.taskPath, write.taskId, write.writeIndex);
    return [...taskWrites.values()].sort((a, b) => compareWritesSortKeys(getSortKey(a), getSortKey(b)));
  }

  #addCheckpoint(record: CheckpointRecord): void {
    const { namespace, checkpointId } = record;
    this.#checkpoints.set(createKey(namespace, checkpointId), record);
    const latestId = this.latestCheckpoints.get(namespace)?.checkpointId ?? "";
    if (checkpointId >= latestId) this.latestCheckpoints.set(namespace, record);
    for (const value of record.values) this.#values.set(createKey(namespace, value.channel, value.version), value);
  }

  #addWrites(record: WritesRecord): void {
    const key = createKey(record.namespace, record.checkpointId);
    const records = this.#writes.get(key) ?? [];
    records.push(record);
    this.#writes.set(key, records);
  }
}
