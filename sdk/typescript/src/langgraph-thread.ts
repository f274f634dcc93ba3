// The two sessions of a LangGraph thread, and the protocol that makes each operation on them atomic.
//
// 1. An operation takes effect with one write to the log.
// 2. A checkpoint's values are appended first. Its record is appended only if the log has not been
//    truncated or deleted since before the values were appended.
// 3. A deletion replaces the log with a tombstone, deletes the values, and removes the tombstone. No
//    checkpoint is appended after a tombstone: a writer that finds one completes the deletion first.
import type { QcommitClient } from "./client.js";
import { retryOnConflict } from "./concurrency.js";
import { NotFoundError } from "./errors.js";
import {
  type CheckpointRecord,
  decodeRecords,
  type LogRecord,
  tombstone,
  type ValueRecord,
  type WriteRecord,
} from "./langgraph-log.js";
import type { Message, Page, RangeOptions } from "./types.js";
import { maxCommitSize, maxMessageCount } from "./validation.js";

export const logSuffix = "/log";
const valuesSuffix = "/values";
/** The search for a parent checkpoint reads this many records first, and then this many times more. */
const tailGrowthFactor = 8;

/** Records of the log, from one snapshot. */
export interface LogPage extends Page {
  records: LogRecord[];
}

const encodeRecord = (record: object) => JSON.stringify(record);

/** Divides `messages` into the fewest commits. */
function* splitCommits(messages: Message[]): Generator<Message[]> {
  let commit: Message[] = [];
  let commitSize = 0;
  for (const message of messages) {
    const size = Buffer.byteLength(message);
    if (commit.length === maxMessageCount || (commit.length > 0 && commitSize + size > maxCommitSize)) {
      yield commit;
      commit = [];
      commitSize = 0;
    }
    commit.push(message);
    commitSize += size;
  }
  if (commit.length > 0) yield commit;
}

/** The log of checkpoints and pending writes, and the channel values, whose session IDs start with `baseId`. */
export class ThreadSessions {
  readonly logId: string;
  readonly #valuesId: string;
  readonly #client: QcommitClient;

  constructor(client: QcommitClient, baseId: string) {
    this.#client = client;
    this.logId = baseId + logSuffix;
    this.#valuesId = baseId + valuesSuffix;
  }

  async readLog(range: RangeOptions = {}): Promise<LogPage> {
    const page = await this.#client.readAll(this.logId, range);
    return { ...page, records: decodeRecords(this.logId, page) };
  }

  async hasLog(): Promise<boolean> {
    return (await this.#readState(this.logId)).version > 0;
  }

  /** Reports whether the log has been neither truncated nor deleted since `page` was read. */
  async isCurrent(page: LogPage): Promise<boolean> {
    return (await this.#readState(this.logId)).rewriteVersion === page.rewriteVersion;
  }

  async readValue(index: number): Promise<ValueRecord | undefined> {
    const [message] = (await this.#client.readAll(this.#valuesId, { fromIndex: index, limit: 1 })).messages;
    return message && (JSON.parse(message.toString()) as ValueRecord);
  }

  async appendWrites(records: WriteRecord[]): Promise<void> {
    await this.#client.commit(this.logId, records.map(encodeRecord));
  }

  /** Appends a checkpoint with the values that `getValues` selects, depending on whether the log has its parent. */
  async appendCheckpoint(
    record: Omit<CheckpointRecord, "values">,
    getValues: (hasParent: boolean) => Promise<ValueRecord[]>,
  ): Promise<void> {
    let values: CheckpointRecord["values"] = [];
    let valuesRewriteVersion: number | undefined;
    await retryOnConflict(async () => {
      const parentPage = await this.#findParent(record);
      const page = parentPage ?? (await this.#prepareLog());
      if (page.rewriteVersion !== valuesRewriteVersion) {
        values = await this.#appendValueRecords(await getValues(parentPage !== undefined));
        // A tombstone removes nothing from an empty log, so rewriteVersion need not reveal it.
        valuesRewriteVersion = page.records.length > 0 ? page.rewriteVersion : undefined;
      }
      await this.#client.commit(this.logId, [encodeRecord({ ...record, values })], { expectedVersion: page.version });
    });
  }

  /** Deletes the thread. `expectedVersion` is that of the log. */
  async deleteSessions(expectedVersion?: number): Promise<void> {
    await this.#client.commit(this.logId, [encodeRecord(tombstone)], { truncateFrom: 0, expectedVersion });
    await retryOnConflict(() => this.#completeDeletion());
  }

  /** Appends the records and values of `source`, and deletes it. Records that a repetition duplicates are harmless. */
  async moveFrom(source: ThreadSessions): Promise<void> {
    await retryOnConflict(async () => {
      await source.#completeDeletion();
      if (!(await source.hasLog())) return;
      // This version precedes the read of source, so the copy fails if the thread is deleted after that read.
      let { version } = await this.#prepareLog();
      const page = await source.readLog();
      const indexes = await this.#copyValues(source);
      const records = page.records.flatMap((record): LogRecord[] => {
        if (record.kind !== "checkpoint") return record.kind === "write" ? [record] : [];
        const values = record.values.map((value) => ({ ...value, index: indexes.get(value.index) ?? value.index }));
        return [{ ...record, values }];
      });
      for (const messages of splitCommits(records.map(encodeRecord))) {
        ({ version } = await this.#client.commit(this.logId, messages, { expectedVersion: version }));
      }
      await source.deleteSessions(page.version);
    });
  }

  /** Returns the versions of a session, without messages. */
  #readState(sessionId: string): Promise<Page> {
    return this.#client.readAll(sessionId, { lastCount: 0 });
  }

  /** Returns a suffix of the log that contains the parent checkpoint. */
  async #findParent({ namespace, parentId }: Omit<CheckpointRecord, "values">): Promise<LogPage | undefined> {
    if (parentId === undefined) return undefined;
    const isParent = (record: LogRecord) =>
      record.kind === "checkpoint" && record.namespace === namespace && record.checkpointId === parentId;
    for (let lastCount = tailGrowthFactor; ; lastCount *= tailGrowthFactor) {
      const page = await this.readLog({ lastCount });
      if (page.records.some(isParent)) return page;
      if (page.records.length < lastCount) return undefined;
    }
  }

  /** Returns the start of a log that exists and has no tombstone. Version 0 could recur after a deletion. */
  async #prepareLog(): Promise<LogPage> {
    for (;;) {
      const page = await this.readLog({ limit: 1 });
      if (page.version === 0) await this.#client.commit(this.logId, []);
      else if (page.records[0]?.kind === "tombstone") await this.#completeDeletion();
      else return page;
    }
  }

  async #completeDeletion(): Promise<void> {
    // This version precedes the read of the tombstone, so it covers no value of a later checkpoint.
    const values = await this.#readState(this.#valuesId);
    const { records, hasMore, nextIndex, version } = await this.readLog({ limit: 1 });
    if (records[0]?.kind !== "tombstone") return;
    await this.#client.delete(this.#valuesId, { expectedVersion: values.version });
    if (hasMore) await this.#client.commit(this.logId, [], { trimBefore: nextIndex, expectedVersion: version });
    else await this.#client.delete(this.logId, { expectedVersion: version });
  }

  async #appendValueRecords(records: ValueRecord[]): Promise<CheckpointRecord["values"]> {
    const indexes = await this.#appendValues(records.map(encodeRecord));
    return records.map(({ namespace, channel, version }, offset) => {
      return { namespace, channel, version, index: indexes[offset] as number };
    });
  }

  /** Returns the index of each message. */
  async #appendValues(messages: Message[]): Promise<number[]> {
    const indexes: number[] = [];
    for (const commit of splitCommits(messages)) {
      const { firstIndex } = await this.#client.commit(this.#valuesId, commit);
      indexes.push(...commit.map((_, offset) => firstIndex + offset));
    }
    return indexes;
  }

  /** Returns the new index of each value by its index in `source`. */
  async #copyValues(source: ThreadSessions): Promise<Map<number, number>> {
    const indexes = new Map<number, number>();
    try {
      for await (const { messages, firstIndex } of this.#client.readPages(source.#valuesId)) {
        const newIndexes = await this.#appendValues(messages);
        for (const [offset, index] of newIndexes.entries()) indexes.set(firstIndex + offset, index);
      }
    } catch (error) {
      if (!(error instanceof NotFoundError)) throw error;
    }
    return indexes;
  }
}
