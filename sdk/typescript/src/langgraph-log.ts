// The records of a LangGraph thread, and their index. Each record is one JSON message.
import { type ChannelVersions, compareWritesSortKeys, writesSortKey } from "@langchain/langgraph-checkpoint";
import type { SessionState } from "./cached-session.js";
import { ChunkIndex, type ChunksRecord, formatVersion, type StoredValue } from "./langgraph-chunks.js";
import { CopyOrder, sequenceDenominator } from "./langgraph-copies.js";
import type { ThreadOwner } from "./langgraph-owner.js";
import type { Version1Record } from "./langgraph-version1.js";

/** Bounds `prunedIds`. A run that continues from a checkpoint beyond this count fails as after a deletion. */
const maxPrunedIdCount = 1000;

export interface CheckpointKey {
  namespace: string;
  checkpointId: string;
}

/** One version of a channel. */
export interface ChannelValue {
  channel: string;
  version: ChannelVersions[string];
  /** Absent if the session of values of a format 1 thread had been deleted. */
  value?: StoredValue;
}

/** Orders the checkpoints of overlapping runs. Times are in milliseconds. */
export interface CheckpointOrder {
  /** Exceeds the generation of every checkpoint that the thread had at the start of this one's run. */
  generation?: number;
  /** The checkpoint of another run that was stored earlier, but that this one precedes. */
  successorId?: string;
  /** Like `successorId`, but only if that checkpoint has a later `creationTime`. */
  concurrentId?: string;
  /** Identifies the process whose clock is in `checkpointId`. */
  clockId?: string;
  /** The time from the creation to the commit's request, on the worker's clock. */
  age?: number;
  /** An upper bound on the leader's clock. A reader lowers it to the commit time less `age`. */
  creationTime?: number;
}

export interface CheckpointRecord extends CheckpointOrder {
  formatVersion: 2;
  kind: "checkpoint";
  namespace: string;
  checkpointId: string;
  parentId?: string;
  /** It was stored outside a run, with all its values. */
  mayBeCopy?: true;
  /** The namespace and ID of the next newer checkpoint in the listing that it came from. Empty for the first one. */
  listedAfter?: string[];
  /** The checkpoint without its channel values. */
  checkpoint: StoredValue;
  metadata: StoredValue;
  /** The channel versions that this checkpoint added. */
  values: ChannelValue[];
  /** Only in the first checkpoint of a pruned thread. It distinguishes pruned checkpoints from lost ones. */
  prunedIds?: string[];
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

export const createKey = (...parts: (string | number)[]) => JSON.stringify(parts);

export function getStoredValues(record: ThreadRecord): StoredValue[] {
  if (record.kind === "writes") return record.writes.map(({ value }) => value);
  return [record.checkpoint, record.metadata, ...record.values.flatMap(({ value }) => value ?? [])];
}

/** An index of the records of one thread. */
export class ThreadLog implements SessionState {
  readonly chunks = new ChunkIndex();
  /** The format 1 records that have not been converted. */
  readonly version1Records: Version1Record[] = [];
  hasVersion1Records = false;
  nextGeneration = 1;
  owner: ThreadOwner | undefined;
  /** The checkpoint with the greatest sequence number, by namespace. */
  readonly latestCheckpoints = new Map<string, CheckpointRecord>();
  /** The cache of `findTruncatedChannel`. It is replaced when a missing parent is stored. */
  truncatedChannels = new WeakMap<CheckpointRecord, string[]>();
  readonly #checkpoints = new Map<string, CheckpointRecord>();
  readonly #writes = new Map<string, WritesRecord[]>();
  readonly #values = new Map<string, ChannelValue>();
  /** The checkpoints and writes by their sequence numbers, which follow the order of the log. */
  readonly #records = new Map<number, ThreadRecord>();
  /**
   * The sequence numbers of the checkpoints and their parents. Checkpoint IDs come from the workers' clocks, so they
   * define no order. A parent that is stored after its child has a negative number, or one from `#copyOrder`.
   */
  readonly #sequenceNumbers = new Map<string, number>();
  readonly #copyOrder = new CopyOrder();
  readonly #keysByNamespace = new Map<string, Set<string>>();
  readonly #prunedIds = new Set<string>();
  readonly #detachedKeys = new Set<string>();
  #lastSequenceNumber = 0;
  /** Of the last three checkpoints, oldest first. */
  #commitTimes: number[] = [];
  #lastCheckpoint: CheckpointRecord | undefined;

  get checkpointCount(): number {
    return this.#checkpoints.size;
  }

  applyRecord(
    { owner, ...record }: (ThreadRecord | ChunksRecord | Version1Record) & { owner?: ThreadOwner },
    commitTime?: Date,
  ): boolean {
    this.owner ??= owner;
    if (record.formatVersion === 1 && ["checkpoint", "write"].includes(record.kind)) {
      this.version1Records.push(record);
      this.hasVersion1Records = true;
    } else if (record.formatVersion !== formatVersion) return false;
    else if (!["chunks", "writes", "checkpoint"].includes(record.kind)) return false;
    else if (record.kind === "chunks") this.chunks.addRecord(record);
    else if (record.kind === "writes") this.#addWrites(record);
    else this.#addCheckpoint(record, commitTime?.getTime());
    return true;
  }

  /** Returns the oldest record first. */
  getRecords(): ThreadRecord[] {
    return [...this.#records].sort(([a], [b]) => a - b).map(([, record]) => record);
  }

  /** Returns a self-contained log: `records`, after the chunks that they use. Other checkpoints become pruned. */
  exportRecords(records = this.getRecords()): object[] {
    const checkpoints = records.filter((record) => record.kind === "checkpoint");
    const removedIds = new Set(this.#prunedIds);
    for (const { checkpointId } of this.#checkpoints.values()) removedIds.add(checkpointId);
    for (const { checkpointId } of checkpoints) removedIds.delete(checkpointId);
    const prunedIds = [...removedIds].slice(-maxPrunedIdCount);
    return [
      ...this.chunks.exportChunks(records.flatMap(getStoredValues)),
      ...records.map((record) => ({ ...record, prunedIds: record === checkpoints[0] ? prunedIds : undefined })),
    ];
  }

  getCheckpoint(namespace: string, checkpointId: string): CheckpointRecord | undefined {
    return this.#checkpoints.get(createKey(namespace, checkpointId));
  }

  /** Returns the keys of the root graph's latest checkpoint, and of the last one in any namespace. */
  getLastKeys(): CheckpointKey[] {
    const records = [this.latestCheckpoints.get(""), this.#lastCheckpoint].filter((record) => record !== undefined);
    return records.map(({ namespace, checkpointId }) => ({ namespace, checkpointId }));
  }

  /** Reports whether a checkpoint belongs to this history, even if it has been pruned. */
  isKnown({ namespace, checkpointId }: CheckpointKey): boolean {
    return this.#checkpoints.has(createKey(namespace, checkpointId)) || this.#prunedIds.has(checkpointId);
  }

  /** Like `isKnown`, but a `parentId` suffices. That proves nothing, because a caller can name a deleted checkpoint. */
  isReferenced({ namespace, checkpointId }: CheckpointKey): boolean {
    return this.#sequenceNumbers.has(createKey(namespace, checkpointId)) || this.#prunedIds.has(checkpointId);
  }

  /** Reports whether a checkpoint descends from one that is missing in the middle of the log. */
  isDetached({ namespace, checkpointId }: CheckpointKey): boolean {
    return this.#detachedKeys.has(createKey(namespace, checkpointId));
  }

  /** Returns a negative number if `a` precedes `b`. */
  compareOrder(a: CheckpointRecord, b: CheckpointRecord): number {
    const getNumber = (key: CheckpointKey) => this.#sequenceNumbers.get(createKey(key.namespace, key.checkpointId));
    return (getNumber(a) ?? 0) - (getNumber(b) ?? 0);
  }

  /** Returns the newest checkpoint first. An undefined `namespace` or `checkpointId` matches every checkpoint. */
  findCheckpoints(namespace: string | undefined, checkpointId: string | undefined): CheckpointRecord[] {
    return [...this.#checkpoints.values()]
      .filter((record) => record.namespace === (namespace ?? record.namespace))
      .filter((record) => record.checkpointId === (checkpointId ?? record.checkpointId))
      .sort((a, b) => this.compareOrder(b, a));
  }

  getParent({ namespace, parentId }: CheckpointRecord): CheckpointRecord | undefined {
    return parentId === undefined ? undefined : this.getCheckpoint(namespace, parentId);
  }

  /** Returns the parent first. */
  getAncestors(record: CheckpointRecord): CheckpointRecord[] {
    // The iteration visits the added elements, and ends at a cycle.
    const chain = new Set([record]);
    for (const entry of chain) {
      const parent = this.getParent(entry);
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

  #addCheckpoint(record: CheckpointRecord, commitTime: number | undefined): void {
    if (commitTime !== undefined && record.age !== undefined) {
      record.creationTime = Math.min(record.creationTime ?? Infinity, commitTime - record.age);
      this.#commitTimes = [...this.#commitTimes.slice(-2), commitTime];
    }
    const { namespace, checkpointId, parentId } = record;
    const key = createKey(namespace, checkpointId);
    this.#lastSequenceNumber++;
    const isNew = !this.#checkpoints.has(key);
    if (isNew && this.#sequenceNumbers.has(key)) {
      // The parent also precedes the branches that were stored since its first child.
      this.#sequenceNumbers.set(key, -this.#lastSequenceNumber);
      this.truncatedChannels = new WeakMap();
    }
    const sequenceNumber = this.#sequenceNumbers.get(key) ?? this.#createSequenceNumber(record);
    this.nextGeneration = Math.max(this.nextGeneration, (record.generation ?? 0) + 1);
    this.#sequenceNumbers.set(key, sequenceNumber);
    this.#records.set(sequenceNumber, record);
    this.#checkpoints.set(key, record);
    this.#lastCheckpoint = record;
    for (const prunedId of record.prunedIds ?? []) this.#prunedIds.add(prunedId);
    const latest = this.latestCheckpoints.get(namespace);
    if (parentId !== undefined) {
      const parentKey = createKey(namespace, parentId);
      if (!this.isReferenced({ namespace, checkpointId: parentId })) {
        this.#sequenceNumbers.set(parentKey, -this.#lastSequenceNumber);
        if (latest) this.#detachedKeys.add(parentKey);
      }
      if (this.#detachedKeys.has(parentKey)) this.#detachedKeys.add(key);
    }
    if (!latest || this.compareOrder(record, latest) >= 0) this.latestCheckpoints.set(namespace, record);
    for (const value of record.values) this.#values.set(createKey(namespace, value.channel, value.version), value);
    this.#keysByNamespace.set(namespace, (this.#keysByNamespace.get(namespace) ?? new Set<string>()).add(key));
    if (isNew && record.mayBeCopy) this.#reorderCopies(record);
  }

  #reorderCopies({ namespace, checkpointId, parentId, listedAfter }: CheckpointRecord): void {
    const numbers = this.#copyOrder.addCheckpoint(
      {
        key: createKey(namespace, checkpointId),
        checkpointId,
        logPosition: this.#lastSequenceNumber,
        listedAfter: listedAfter && createKey(...listedAfter),
      },
      parentId && createKey(namespace, parentId),
      this.isKnown({ namespace, checkpointId: parentId ?? "" }),
    );
    const getCheckpoints = (keys: Iterable<string> = []) =>
      [...keys].flatMap((key) => this.#checkpoints.get(key) ?? []);
    for (const key of numbers.keys()) this.#records.delete(this.#sequenceNumbers.get(key) ?? 0);
    for (const [key, sequenceNumber] of numbers) {
      const record = this.#checkpoints.get(key);
      if (record) this.#records.set(sequenceNumber, record);
      this.#sequenceNumbers.set(key, sequenceNumber);
    }
    for (const record of getCheckpoints(numbers.keys())) {
      if (record !== this.latestCheckpoints.get(record.namespace)) continue;
      const candidates = getCheckpoints(this.#keysByNamespace.get(record.namespace));
      const latest = candidates.reduce((a, b) => (this.compareOrder(a, b) > 0 ? a : b));
      this.latestCheckpoints.set(record.namespace, latest);
    }
  }

  #findSuccessorId({ namespace, successorId, concurrentId, creationTime }: CheckpointRecord): string | undefined {
    // After a leader with a fast clock, the commit times of a session stay constant, and so define no order.
    if (concurrentId === undefined || this.#commitTimes[0] === this.#commitTimes[2]) return successorId;
    const otherTime = this.getCheckpoint(namespace, concurrentId)?.creationTime ?? -Infinity;
    return otherTime > (creationTime ?? Infinity) ? concurrentId : undefined;
  }

  #createSequenceNumber(record: CheckpointRecord): number {
    const [namespace, successorId] = [record.namespace, this.#findSuccessorId(record)];
    const successorNumber = successorId && this.#sequenceNumbers.get(createKey(namespace, successorId));
    if (!successorNumber) return this.#lastSequenceNumber;
    return successorNumber - 1 + this.#lastSequenceNumber / sequenceDenominator;
  }

  #addWrites(record: WritesRecord): void {
    const key = createKey(record.namespace, record.checkpointId);
    const records = this.#writes.get(key) ?? [];
    records.push(record);
    this.#writes.set(key, records);
    this.#lastSequenceNumber++;
    this.#records.set(this.#lastSequenceNumber, record);
  }
}
