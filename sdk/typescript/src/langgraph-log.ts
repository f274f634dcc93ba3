// The records of a LangGraph thread. Each is one JSON message.
import { type ChannelVersions, compareWritesSortKeys, writesSortKey } from "@langchain/langgraph-checkpoint";
import type { Page } from "./types.js";

export const formatVersion = 1;

/** The output of a serializer. JSON is embedded, so that an export is readable. */
export type SerializedValue = { type: string; json: unknown } | { type: string; base64: string };

/** One version of a channel, in the thread's session of values. */
export interface ValueRecord {
  namespace: string;
  channel: string;
  version: ChannelVersions[string];
  value: SerializedValue;
}

/** A checkpoint without its channel values. */
export interface CheckpointRecord {
  formatVersion: number;
  kind: "checkpoint";
  namespace: string;
  checkpointId: string;
  parentId?: string;
  checkpoint: SerializedValue;
  metadata: SerializedValue;
  /** The values that this checkpoint added, with their message indexes in the session of values. */
  values: (Omit<ValueRecord, "value"> & { index: number })[];
}

/** One pending write of a task. */
export interface WriteRecord {
  formatVersion: number;
  kind: "write";
  namespace: string;
  checkpointId: string;
  taskId: string;
  taskPath: string;
  /** Negative for LangGraph's special channels, such as errors and interrupts. */
  writeIndex: number;
  channel: string;
  value: SerializedValue;
}

/** The first record of a log while the values of a deleted thread may still exist. */
export const tombstone = { formatVersion, kind: "tombstone" } as const;

export type LogRecord = CheckpointRecord | WriteRecord | typeof tombstone;

export function decodeRecords(sessionId: string, { messages, firstIndex }: Page): LogRecord[] {
  return messages.map((message, offset) => {
    const record = parseJson(message) as LogRecord | null | undefined;
    if (record?.formatVersion !== formatVersion) {
      throw new Error(
        `message ${firstIndex + offset} of session ${JSON.stringify(sessionId)} has formatVersion ` +
          `${record?.formatVersion}; expected a LangGraph record with formatVersion ${formatVersion}`,
      );
    }
    return record;
  });
}

/** Returns undefined for invalid JSON. */
function parseJson(bytes: Buffer): unknown {
  try {
    return JSON.parse(bytes.toString());
  } catch {
    return undefined;
  }
}

/** Embeds JSON only if `decodeValue` restores its exact bytes, which it would not for a 64-bit integer. */
export function encodeValue(type: string, bytes: Buffer): SerializedValue {
  const json = type === "json" ? parseJson(bytes) : undefined;
  if (json !== undefined && decodeValue({ type, json }).equals(bytes)) return { type, json };
  return { type, base64: bytes.toString("base64") };
}

export function decodeValue(value: SerializedValue): Buffer {
  return "json" in value ? Buffer.from(JSON.stringify(value.json)) : Buffer.from(value.base64, "base64");
}

const createKey = (...parts: (string | number)[]) => JSON.stringify(parts);

/** An index of the checkpoints and writes of one thread. */
export class ThreadLog {
  /** Sorted by descending ID, which is newest first. */
  readonly checkpoints: CheckpointRecord[];
  readonly #writes = new Map<string, Map<string, WriteRecord>>();
  readonly #valueIndexes = new Map<string, number>();

  constructor(
    readonly threadId: string,
    records: LogRecord[],
  ) {
    const checkpoints = new Map<string, CheckpointRecord>();
    for (const record of records) {
      if (record.kind === "write") this.#addWrite(record);
      if (record.kind !== "checkpoint") continue;
      checkpoints.set(createKey(record.namespace, record.checkpointId), record);
      for (const { namespace, channel, version, index } of record.values) {
        this.#valueIndexes.set(createKey(namespace, channel, version), index);
      }
    }
    this.checkpoints = [...checkpoints.values()].sort((a, b) => (a.checkpointId < b.checkpointId ? 1 : -1));
  }

  /** Prefers the value that `record` added, because a caller's versions need not differ between forks. */
  getValueIndex(record: CheckpointRecord, channel: string, version: string | number): number | undefined {
    const ownValue = record.values.find((value) => value.channel === channel && value.version === version);
    return ownValue?.index ?? this.#valueIndexes.get(createKey(record.namespace, channel, version));
  }

  /** Returns the pending writes of a checkpoint in the order in which LangGraph applies them. */
  getWrites(namespace: string, checkpointId: string): WriteRecord[] {
    const getSortKey = (write: WriteRecord) => writesSortKey(write.taskPath, write.taskId, write.writeIndex);
    const writes = this.#writes.get(createKey(namespace, checkpointId))?.values() ?? [];
    return [...writes].sort((a, b) => compareWritesSortKeys(getSortKey(a), getSortKey(b)));
  }

  /** A repeated write replaces the first only on a special channel. */
  #addWrite(write: WriteRecord): void {
    const checkpointKey = createKey(write.namespace, write.checkpointId);
    const writes = this.#writes.get(checkpointKey) ?? new Map<string, WriteRecord>();
    const writeKey = createKey(write.taskId, write.writeIndex);
    if (write.writeIndex < 0 || !writes.has(writeKey)) writes.set(writeKey, write);
    this.#writes.set(checkpointKey, writes);
  }
}
