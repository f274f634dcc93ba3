// Converts a LangGraph thread of format 1, which kept each channel value whole in a second session.
import type { QcommitClient } from "./client.js";
import { NotFoundError } from "./errors.js";
import { ChunkEncoder, formatVersion, type StoredValue } from "./langgraph-chunks.js";
import type { ThreadLog, ThreadRecord } from "./langgraph-log.js";

type Version1Value = { type: string; json: unknown } | { type: string; base64: string };

interface ValueKey {
  namespace: string;
  channel: string;
  version: string | number;
}

export type Version1Record = { formatVersion: 1; namespace: string; checkpointId: string } & (
  | { kind: "write"; taskId: string; taskPath: string; writeIndex: number; channel: string; value: Version1Value }
  | {
      kind: "checkpoint";
      parentId?: string;
      checkpoint: Version1Value;
      metadata: Version1Value;
      /** `index` is a message index in the session of values. */
      values: (ValueKey & { index: number })[];
    }
);

const createValueKey = (index: number, key: ValueKey) =>
  JSON.stringify([index, key.namespace, key.channel, key.version]);

/** Applies `log.version1Records` to `log` in memory, with the values in the session `valuesId`. Returns their size. */
export async function convertVersion1Records(client: QcommitClient, valuesId: string, log: ThreadLog): Promise<number> {
  let size = 0;
  const values = new Map<string, StoredValue>();
  try {
    for await (const { messages, firstIndex } of client.readPages(valuesId)) {
      for (const [offset, message] of messages.entries()) {
        const record = JSON.parse(message.toString()) as ValueKey & { value: Version1Value };
        size += message.length;
        values.set(createValueKey(firstIndex + offset, record), convertValue(log, record.value));
      }
    }
  } catch (error) {
    if (!(error instanceof NotFoundError)) throw error;
  }
  for (const record of log.version1Records.splice(0)) log.applyRecord(convertRecord(log, record, values));
  return size;
}

function convertRecord(log: ThreadLog, record: Version1Record, values: Map<string, StoredValue>): ThreadRecord {
  if (record.kind === "write") {
    const { writeIndex, channel, value, ...fields } = record;
    const writes = [{ writeIndex, channel, value: convertValue(log, value) }];
    return { ...fields, formatVersion, kind: "writes", writes };
  }
  return {
    ...record,
    formatVersion,
    checkpoint: convertValue(log, record.checkpoint),
    metadata: convertValue(log, record.metadata),
    values: record.values.map((key) => {
      return { channel: key.channel, version: key.version, value: values.get(createValueKey(key.index, key)) };
    }),
  };
}

function convertValue(log: ThreadLog, value: Version1Value): StoredValue {
  const bytes = "json" in value ? Buffer.from(JSON.stringify(value.json)) : Buffer.from(value.base64, "base64");
  const encoder = new ChunkEncoder(log.chunks);
  const storedValue = encoder.encodeValue([value.type, bytes]);
  for (const record of encoder.getRecords()) log.applyRecord(record);
  return storedValue;
}
