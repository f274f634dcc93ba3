// The two sessions of a LangGraph thread, and the protocol that makes each operation on them atomic.
//
// 1. An operation takes effect with one write to the log.
// 2. A checkpoint's values are appended first. Its record is appended only if the log has not been
//    truncated or deleted since before the values were appended.
// 3. A deletion replaces the log with a tombstone, deletes the values, and removes the tombstone. No
//    checkpoint is appended after a tombstone: a writer that finds one completes the deletion first.
import { appendToHistory, splitCommits } from "./appends.js";
import type { QcommitClient } from "./client.js";
import { retryOnConflict, runExclusive } from "./concurrency.js";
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

export const logSuffix = "/log";
const valuesSuffix = "/values";
/** The search for a parent checkpoint reads this many records first, and then this many times more. */
const tailGrowthFactor = 8;

/** Records of the log, from one snapshot. */
export interface LogPage extends Page {
  records: LogRecord[];
}

/**
 * The log's `rewriteVersion` at each of a client's recent checkpoints. While it is unchanged the log has
 * that checkpoint, so parallel subgraphs need not search each other's records for their parents.
 */
const recentCheckpoints = new WeakMap<QcommitClient, Map<string, number>>();
const maxRecentCheckpointCount = 10_000;

const encodeRecord = (record: object) => JSON.stringify(record);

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
    // Without this wait, the writes of parallel tasks could starve the compare-and-swap of a checkpoint.
    await runExclusive(this.#client, this.logId, () => Promise.resolve());
    await this.#client.commit(this.logId, records.map(encodeRecord));
  }

  /** Appends a checkpoint with the values that `getValues` selects, depending on whether the log has its parent. */
  async appendCheckpoint(
    record: Omit<CheckpointRecord, "values">,
    getValues: (hasParent: boolean) => Promise<ValueRecord[]>,
  ): Promise<void> {
    await retryOnConflict(async () => {
      const parentPage = await this.#findParent(record);
      const page = parentPage ?? (await this.#prepareLog());
      const values = await this.#appendValueRecords(await getValues(parentPage !== undefined));
      await appendToHistory(this.#client, this.logId, page, encodeRecord({ ...record, values }));
      this.#cacheCheckpoint(this.#getCheckpointKey(record.namespace, record.checkpointId), page.rewriteVersion);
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

  #getCheckpointKey(namespace: string, checkpointId: string): string {
    return JSON.stringify([this.logId, namespace, checkpointId]);
  }

  #cacheCheckpoint(key: string, rewriteVersion: number): void {
    const cache = recentCheckpoints.get(this.#client) ?? new Map<string, number>();
    if (cache.size === maxRecentCheckpointCount) cache.clear();
    recentCheckpoints.set(this.#client, cache.set(key, rewriteVersion));
  }

  /** Returns a state of the log in which it contains the parent checkpoint. */
  async #findParent({ namespace, parentId }: Omit<CheckpointRecord, "values">): Promise<Page | undefined> {
    if (parentId === undefined) return undefined;
    const cachedVersion = recentCheckpoints.get(this.#client)?.get(this.#getCheckpointKey(namespace, parentId));
    if (cachedVersion !== undefined) {
      const state = await this.#readState(this.logId);
      if (state.rewriteVersion === cachedVersion) return state;
    }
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
