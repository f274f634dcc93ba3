// The records of a LangGraph thread, and their index. Each record is one JSON message.
import { type ChannelVersions, compareWritesSortKeys, writesSortKey } from "@langchain/langgraph-checkpoint";
import type { SessionState } from "./cached-session.js";
import { ChunkIndex, type ChunksRecord, formatVersion, type StoredValue } from "./langgraph-chunks.js";
import { decodePositions, type LoggedCheckpoint } from "./langgraph-legacy-order.js";
import { comparePositions, createPosition, findLastPosition, type Position } from "./langgraph-order.js";
import type { OverlapFields } from "./langgraph-overlap.js";
import type { ThreadOwner } from "./langgraph-owner.js";
import type { Version1Record } from "./langgraph-version1.js";

/** Bounds `prunedIds`. A run that continues from a checkpoint beyond this count fails as after a deletion. */
const maxPrunedIdCount = 1000;

/** Release 0.4.0 takes the order of checkpoints from the log. It refuses this version, which marks another order. */
export const unorderedFormatVersion = 3;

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

export interface CheckpointRecord extends OverlapFields {
  formatVersion: 2 | 3;
  kind: "checkpoint";
  namespace: string;
  checkpointId: string;
  parentId?: string;
  /** The checkpoint's position without its own ID. Absent in the records of release 0.4.0 and earlier. */
  follows?: Position;
  /** Identifies the invocation of a graph that has stored it. */
  runId?: string;
  /** The checkpoint without its channel values. */
  checkpoint: StoredValue;
  metadata: StoredValue;
  /** The channel versions that this checkpoint added. */
  values: ChannelValue[];
  /** The versions without a value that this checkpoint added, if another fork can have them too. */
  emptyVersions?: ChannelVersions;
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
  /** Only if the writes precede their checkpoint. */
  runId?: string;
  writes: Write[];
}

export type ThreadRecord = CheckpointRecord | WritesRecord;
export type TaskWrite = Write & Pick<WritesRecord, "taskId" | "taskPath">;

export const createKey = (...parts: (string | number)[]) => JSON.stringify(parts);

/** The versions of `QcommitSaver` have a random fraction. Those of a copied thread can repeat in each fork. */
const isUniqueVersion = (version: ChannelValue["version"]) => typeof version === "number" && !Number.isInteger(version);

/** Returns the `emptyVersions` of a checkpoint that adds `versions`, and has values for `filledChannels`. */
export function findEmptyVersions(versions: ChannelVersions, filledChannels: string[]): ChannelVersions | undefined {
  const entries = Object.entries(versions).filter(
    ([channel, version]) => !isUniqueVersion(version) && !filledChannels.includes(channel),
  );
  return entries.length > 0 ? Object.fromEntries(entries) : undefined;
}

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
  owner: ThreadOwner | undefined;
  /** Exceeds the `generation` of every checkpoint. */
  nextGeneration = 1;
  /** `lastPosition` at the last `getTuple` of a checkpoint. An update of that checkpoint follows it. */
  readonly readPositions = new WeakMap<CheckpointRecord, Position>();
  /** The cache of `findTruncatedChannel`. It is replaced when a missing parent is stored. */
  truncatedChannels = new WeakMap<CheckpointRecord, string[]>();
  readonly #checkpoints = new Map<string, CheckpointRecord>();
  readonly #writes = new Map<string, WritesRecord[]>();
  readonly #values = new Map<string, ChannelValue>();
  /** The checkpoints by their keys and the writes by their record numbers, in the order of the log. */
  readonly #records = new Map<string | number, ThreadRecord>();
  readonly #loggedCheckpoints: LoggedCheckpoint[] = [];
  readonly #positions = new Map<CheckpointRecord, Position>();
  readonly #latestCheckpoints = new Map<string, CheckpointRecord>();
  /** A record without `follows` can change any position, so they are decoded on their next use. */
  #hasUndecodedOrder = false;
  /** The parents that were missing when their first child was stored. */
  readonly #parentKeys = new Set<string>();
  readonly #prunedIds = new Set<string>();
  readonly #detachedKeys = new Set<string>();
  #recordCount = 0;
  /** Of the last three checkpoints, oldest first. */
  #commitTimes: number[] = [];

  /** The checkpoint with the greatest position, by namespace. */
  get latestCheckpoints(): ReadonlyMap<string, CheckpointRecord> {
    this.#decodeOrder();
    return this.#latestCheckpoints;
  }

  get lastPosition(): Position {
    return findLastPosition(Array.from(this.latestCheckpoints.values(), (record) => this.getPosition(record)));
  }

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
    } else if (record.formatVersion !== formatVersion && record.formatVersion !== unorderedFormatVersion) return false;
    else if (!["chunks", "writes", "checkpoint"].includes(record.kind)) return false;
    else if (record.kind === "chunks") this.chunks.addRecord(record);
    else if (record.kind === "writes") this.#addWrites(record);
    else this.#addCheckpoint(record, commitTime?.getTime());
    return true;
  }

  /** Returns the writes at their indexes in the log, and between them the checkpoints, oldest first. */
  getRecords(): ThreadRecord[] {
    const checkpoints = this.findCheckpoints(undefined, undefined);
    return Array.from(
      this.#records.values(),
      (record) => (record.kind === "checkpoint" && checkpoints.pop()) || record,
    );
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
      ...records.map((record) => {
        if (record.kind === "writes") return record;
        const { kind, namespace, checkpointId, parentId, checkpoint, metadata, values, emptyVersions } = record;
        const follows = this.getPosition(this.getCheckpoint(namespace, checkpointId)).slice(0, -1);
        const fields = {
          kind,
          namespace,
          checkpointId,
          parentId,
          follows,
          checkpoint,
          metadata,
          values,
          emptyVersions,
        };
        const { generation, clockId, creationTime, runId } = record;
        return {
          formatVersion,
          ...fields,
          generation,
          clockId,
          creationTime,
          runId,
          prunedIds: record === checkpoints[0] ? prunedIds : undefined,
        };
      }),
    ];
  }

  getCheckpoint(namespace: string, checkpointId: string): CheckpointRecord | undefined {
    return this.#checkpoints.get(createKey(namespace, checkpointId));
  }

  /** Returns the keys of the root graph's latest checkpoint, and of the last one in any namespace. */
  getLastKeys(): CheckpointKey[] {
    const records = [this.latestCheckpoints.get(""), this.#loggedCheckpoints.at(-1)?.record].filter(
      (record) => record !== undefined,
    );
    return records.map(({ namespace, checkpointId }) => ({ namespace, checkpointId }));
  }

  /** Reports whether a checkpoint belongs to this history, even if it has been pruned. */
  isKnown({ namespace, checkpointId }: CheckpointKey): boolean {
    return this.#checkpoints.has(createKey(namespace, checkpointId)) || this.#prunedIds.has(checkpointId);
  }

  /** Like `isKnown`, but a `parentId` suffices. That proves nothing, because a caller can name a deleted checkpoint. */
  isReferenced(key: CheckpointKey): boolean {
    return this.isKnown(key) || this.#parentKeys.has(createKey(key.namespace, key.checkpointId));
  }

  /** Reports whether a checkpoint descends from one that is missing in the middle of the log. */
  isDetached({ namespace, checkpointId }: CheckpointKey): boolean {
    return this.#detachedKeys.has(createKey(namespace, checkpointId));
  }

  /** Returns a negative number if `a` precedes `b`. */
  compareOrder(a: CheckpointRecord, b: CheckpointRecord): number {
    return comparePositions(this.getPosition(a), this.getPosition(b));
  }

  /** The position of undefined precedes all others. */
  getPosition(record: CheckpointRecord | undefined): Position {
    this.#decodeOrder();
    return (record && this.#positions.get(record)) ?? [];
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

  getValues(record: CheckpointRecord, versions: ChannelVersions): ChannelValue[] {
    return Object.entries(versions).flatMap((entry) => this.#findInheritedValue(record, ...entry) ?? []);
  }

  /** Returns the value that `record` or its nearest ancestor has added, or else the last one of that version. */
  #findInheritedValue(record: CheckpointRecord, channel: string, version: ChannelValue["version"]) {
    const visited = new Set([record]);
    for (const entry of visited) {
      if (entry.emptyVersions?.[channel] === version) return undefined;
      const value = entry.values.find((candidate) => candidate.channel === channel);
      if (value?.version === version) return value;
      const parent = value || isUniqueVersion(version) ? undefined : this.getParent(entry);
      if (parent) visited.add(parent);
    }
    return this.getValue(record.namespace, channel, version);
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
    this.#resolveOverlap(record, commitTime);
    this.nextGeneration = Math.max(this.nextGeneration, (record.generation ?? 0) + 1);
    const { namespace, checkpointId, parentId, follows } = record;
    const key = createKey(namespace, checkpointId);
    if (!this.#checkpoints.has(key) && this.#parentKeys.has(key)) this.truncatedChannels = new WeakMap();
    this.#loggedCheckpoints.push({ record, recordNumber: ++this.#recordCount });
    this.#records.set(key, record);
    this.#checkpoints.set(key, record);
    for (const prunedId of record.prunedIds ?? []) this.#prunedIds.add(prunedId);
    if (parentId !== undefined) {
      const parentKey = createKey(namespace, parentId);
      if (!this.isReferenced({ namespace, checkpointId: parentId })) {
        this.#parentKeys.add(parentKey);
        if (this.#latestCheckpoints.has(namespace)) this.#detachedKeys.add(parentKey);
      }
      if (this.#detachedKeys.has(parentKey)) this.#detachedKeys.add(key);
    }
    this.#setPosition(record, [...(follows ?? []), checkpointId]);
    this.#hasUndecodedOrder ||= !follows;
    const other = follows && this.getCheckpoint(namespace, record.successorId ?? record.concurrentId ?? "");
    if (other && record.successorId) this.#moveAfter(other, record);
    else if (other) this.#moveAfter(record, other);
    for (const value of record.values) this.#values.set(createKey(namespace, value.channel, value.version), value);
  }

  /** Sets `creationTime`, and `successorId` if the checkpoint of `concurrentId` was created later. */
  #resolveOverlap(record: CheckpointRecord, commitTime: number | undefined): void {
    if (commitTime !== undefined && record.age !== undefined) {
      record.creationTime = Math.min(record.creationTime ?? Infinity, commitTime - record.age);
      this.#commitTimes = [...this.#commitTimes.slice(-2), commitTime];
    }
    const { namespace, concurrentId, creationTime = Infinity } = record;
    // After a leader with a fast clock, the commit times of a session stay constant, and so define no order.
    if (concurrentId === undefined || this.#commitTimes[0] === this.#commitTimes[2]) return;
    const otherTime = this.getCheckpoint(namespace, concurrentId)?.creationTime ?? -Infinity;
    record.successorId = otherTime > creationTime ? concurrentId : undefined;
  }

  #moveAfter(record: CheckpointRecord, predecessor: CheckpointRecord): void {
    const position = createPosition([this.getPosition(record), this.getPosition(predecessor)], record.checkpointId);
    if (record.follows) record.follows = position.slice(0, -1);
    this.#setPosition(record, position);
  }

  #setPosition(record: CheckpointRecord, position: Position): void {
    this.#positions.set(record, position);
    const latestPosition = this.#positions.get(this.#latestCheckpoints.get(record.namespace) ?? record) ?? [];
    if (comparePositions(position, latestPosition) >= 0) this.#latestCheckpoints.set(record.namespace, record);
  }

  #decodeOrder(): void {
    if (!this.#hasUndecodedOrder) return;
    this.#hasUndecodedOrder = false;
    this.#latestCheckpoints.clear();
    for (const entry of decodePositions(this.#loggedCheckpoints)) this.#setPosition(...entry);
  }

  #addWrites(record: WritesRecord): void {
    const key = createKey(record.namespace, record.checkpointId);
    const records = this.#writes.get(key) ?? [];
    records.push(record);
    this.#writes.set(key, records);
    this.#records.set(++this.#recordCount, record);
  }
}
