import { unescape } from "node:querystring";
import { isDeepStrictEqual } from "node:util";
import type { RunnableConfig } from "@langchain/core/runnables";
import {
  BaseCheckpointSaver,
  type ChannelVersions,
  type Checkpoint,
  type CheckpointListOptions,
  type CheckpointMetadata,
  type CheckpointTuple,
  maxChannelVersion,
  type PendingWrite,
  type SerializerProtocol,
  TASKS,
  WRITES_IDX_MAP,
} from "@langchain/langgraph-checkpoint";
import type { QcommitClient } from "./client.js";
import { retryOnConflict, runExclusive } from "./concurrency.js";
import { HistoryChangedError, PermissionDeniedError, TooLargeError } from "./errors.js";
import {
  createConfig,
  listSchema,
  parseConfig,
  requireField,
  saverSchema,
  validateCheckpoint,
  validateThreadId,
  validateWrites,
} from "./langgraph-arguments.js";
import {
  type CheckpointRecord,
  decodeValue,
  encodeValue,
  formatVersion,
  type SerializedValue,
  ThreadLog,
  type ValueRecord,
  type WriteRecord,
} from "./langgraph-log.js";
import { type LogPage, logSuffix, ThreadSessions } from "./langgraph-thread.js";
import { validateOptions } from "./options.js";
import { validateClient, validateObject, validateString } from "./validation.js";
import { wrapBytes } from "./wire.js";

/** The options of {@link QcommitSaver}. */
export interface QcommitSaverOptions {
  /** The prefix of the session IDs. Default "langgraph/". */
  prefix?: string;
  serde?: SerializerProtocol;
}

/** A thread's log at one instant, and the sessions that it was read from. */
interface Snapshot {
  sessions: ThreadSessions;
  page: LogPage;
  log: ThreadLog;
}

/**
 * A LangGraph checkpointer. A thread has two sessions: a log of checkpoints and pending writes, and the
 * channel values. Loading a checkpoint reads the log, but only that checkpoint's values. Each operation
 * is atomic against other workers and crashes.
 */
export class QcommitSaver extends BaseCheckpointSaver {
  readonly #client: QcommitClient;
  readonly #prefix: string;

  constructor(client: QcommitClient, options: QcommitSaverOptions = {}) {
    validateClient(client);
    validateOptions(options, saverSchema);
    super(options.serde);
    this.#client = client;
    this.#prefix = options.prefix ?? "langgraph/";
  }

  /** The random fraction keeps the values of two forks of a thread distinct. */
  override getNextVersion(current: number | undefined): number {
    return Math.floor(current ?? 0) + 1 + Math.random() / 2;
  }

  async getTuple(config: RunnableConfig): Promise<CheckpointTuple | undefined> {
    const { threadId } = parseConfig(config);
    if (threadId === undefined) return undefined;
    return this.#readAtomically(threadId, (snapshot) => this.#findTuple(snapshot, config));
  }

  /** Runs the inherited traversal of the ancestors on one snapshot, so that a deletion cannot shorten it. */
  override async getDeltaChannelHistory(
    options: Parameters<BaseCheckpointSaver["getDeltaChannelHistory"]>[0],
  ): ReturnType<BaseCheckpointSaver["getDeltaChannelHistory"]> {
    validateObject("options", options);
    const { threadId } = parseConfig(options.config);
    if (threadId === undefined) return super.getDeltaChannelHistory(options);
    return this.#readAtomically(threadId, (snapshot) => {
      const getTuple = (config: RunnableConfig) => this.#findTuple(snapshot, config);
      return super.getDeltaChannelHistory.call(Object.create(this, { getTuple: { value: getTuple } }), options);
    });
  }

  async *list(config: RunnableConfig, options: CheckpointListOptions = {}): AsyncGenerator<CheckpointTuple> {
    const { threadId, namespace, checkpointId } = parseConfig(config);
    validateOptions(options, listSchema);
    const beforeId = options.before && parseConfig(options.before).checkpointId;
    const filter = Object.entries<unknown>(options.filter ?? {}).filter(([, value]) => value !== undefined);
    let remainingCount = options.limit ?? Infinity;
    if (remainingCount <= 0) return;
    for await (const listedId of threadId === undefined ? this.#listThreads() : [threadId]) {
      const snapshot = await retryOnConflict(() => this.#readSnapshot(listedId));
      for (const record of findCheckpoints(snapshot.log, namespace, checkpointId)) {
        if (beforeId !== undefined && record.checkpointId >= beforeId) continue;
        const metadata = await this.#deserialize<Record<string, unknown>>(record.metadata);
        if (!filter.every(([key, value]) => isDeepStrictEqual(metadata[key], value))) continue;
        let tuple = await this.#loadTuple(snapshot, record);
        // The thread may have been deleted or moved since the snapshot.
        if (!(await snapshot.sessions.isCurrent(snapshot.page))) {
          tuple = await this.getTuple(createConfig(listedId, record.namespace, record.checkpointId));
        }
        if (!tuple) continue;
        yield tuple;
        if (--remainingCount <= 0) return;
      }
    }
  }

  async put(
    config: RunnableConfig,
    checkpoint: Checkpoint,
    metadata: CheckpointMetadata,
    newVersions: ChannelVersions,
  ): Promise<RunnableConfig> {
    const { threadId: configuredId, namespace = "", checkpointId: parentId } = parseConfig(config);
    const threadId = requireField("thread_id", configuredId);
    validateCheckpoint(checkpoint, metadata, newVersions);
    const [serializedCheckpoint, serializedMetadata, changedValues] = await Promise.all([
      this.#serialize({ ...checkpoint, channel_values: {} }),
      this.#serialize(metadata),
      this.#serializeValues(namespace, checkpoint, newVersions),
    ]);
    const record: Omit<CheckpointRecord, "values"> = {
      formatVersion,
      kind: "checkpoint",
      namespace,
      checkpointId: checkpoint.id,
      parentId,
      checkpoint: serializedCheckpoint,
      metadata: serializedMetadata,
    };
    // If the thread was deleted during a run, the unchanged values must be stored again.
    const inheritsValues = parentId !== undefined || metadata.source === "fork";
    const getValues = async (hasParent: boolean) =>
      hasParent || !inheritsValues
        ? changedValues
        : this.#serializeValues(namespace, checkpoint, { ...checkpoint.channel_versions, ...newVersions });
    await this.#moveEncodedSessions(threadId);
    await this.#getSessions(threadId).appendCheckpoint(record, getValues);
    return createConfig(threadId, namespace, checkpoint.id);
  }

  async putWrites(config: RunnableConfig, writes: PendingWrite[], taskId: string, taskPath = ""): Promise<void> {
    const fields = parseConfig(config);
    const threadId = requireField("thread_id", fields.threadId);
    const checkpointId = requireField("checkpoint_id", fields.checkpointId);
    validateWrites(writes);
    validateString("taskId", taskId);
    validateString("taskPath", taskPath);
    if (writes.length === 0) return;
    const pendingRecords = writes.map(async ([channel, value], index): Promise<WriteRecord> => ({
      formatVersion,
      kind: "write",
      namespace: fields.namespace ?? "",
      checkpointId,
      taskId,
      taskPath,
      writeIndex: (Object.hasOwn(WRITES_IDX_MAP, channel) ? WRITES_IDX_MAP[channel] : undefined) ?? index,
      channel,
      value: await this.#serialize(value),
    }));
    const records = await Promise.all(pendingRecords);
    await this.#moveEncodedSessions(threadId);
    await this.#getSessions(threadId).appendWrites(records);
  }

  async deleteThread(threadId: string): Promise<void> {
    validateThreadId("threadId", threadId);
    const sessions = this.#getSessions(threadId);
    await runExclusive(this.#client, sessions.logId, async () => {
      const encodedSessions = await this.#findEncodedSessions(threadId);
      await encodedSessions?.deleteSessions();
      await sessions.deleteSessions();
    });
  }

  /**
   * Moves every thread that is stored under a fully percent-encoded ID, so that a prefix of its thread ID
   * selects its sessions. Returns their count. A write to such a thread also moves it.
   */
  async migrateThreads(): Promise<number> {
    let threadCount = 0;
    for await (const threadId of this.#listThreads()) {
      if (await this.#moveEncodedSessions(threadId)) threadCount++;
    }
    return threadCount;
  }

  /** Escapes only the control characters, which a session ID cannot contain, and the escape character. */
  #getSessions(threadId: string): ThreadSessions {
    return new ThreadSessions(this.#client, this.#prefix + threadId.replace(/[%\p{Cc}]/gu, encodeURIComponent));
  }

  /** Returns the sessions under the fully percent-encoded ID, which hold the thread for as long as they exist. */
  async #findEncodedSessions(threadId: string): Promise<ThreadSessions | undefined> {
    const sessions = new ThreadSessions(this.#client, this.#prefix + encodeURIComponent(threadId));
    if (sessions.logId === this.#getSessions(threadId).logId) return undefined;
    return (await sessions.hasLog().catch(ignoreInaccessibleId)) ? sessions : undefined;
  }

  async #moveEncodedSessions(threadId: string): Promise<boolean> {
    const source = await this.#findEncodedSessions(threadId);
    if (!source) return false;
    const sessions = this.#getSessions(threadId);
    await runExclusive(this.#client, sessions.logId, () => sessions.moveFrom(source));
    return true;
  }

  async *#listThreads(): AsyncGenerator<string> {
    // A thread has two logs while it is being moved.
    const threadIds = new Set<string>();
    for await (const { sessionId } of this.#client.listAll(this.#prefix)) {
      const threadId = unescape(sessionId.slice(this.#prefix.length, -logSuffix.length));
      if (!sessionId.endsWith(logSuffix) || threadIds.has(threadId)) continue;
      threadIds.add(threadId);
      yield threadId;
    }
  }

  async #readSnapshot(threadId: string): Promise<Snapshot> {
    const encodedSessions = await this.#findEncodedSessions(threadId);
    let sessions = encodedSessions ?? this.#getSessions(threadId);
    let page = await sessions.readLog();
    if (encodedSessions && page.records.every(({ kind }) => kind === "tombstone")) {
      sessions = this.#getSessions(threadId);
      page = await sessions.readLog();
    }
    return { sessions, page, log: new ThreadLog(threadId, page.records) };
  }

  /** Repeats `read` if the thread is deleted or moved before it has loaded its values. */
  #readAtomically<Result>(threadId: string, read: (snapshot: Snapshot) => Promise<Result>): Promise<Result> {
    return retryOnConflict(async () => {
      const snapshot = await this.#readSnapshot(threadId);
      const result = await read(snapshot);
      if (snapshot.log.checkpoints.length === 0 || (await snapshot.sessions.isCurrent(snapshot.page))) return result;
      throw new HistoryChangedError(`thread ${JSON.stringify(threadId)} was deleted during the read`);
    });
  }

  async #findTuple(snapshot: Snapshot, config: RunnableConfig): Promise<CheckpointTuple | undefined> {
    const { namespace = "", checkpointId } = parseConfig(config);
    const record = findCheckpoints(snapshot.log, namespace, checkpointId)[0];
    return record && this.#loadTuple(snapshot, record);
  }

  /** Returns undefined if the values were deleted: retention and a deletion by prefix can reach them before the log. */
  async #loadTuple(snapshot: Snapshot, record: CheckpointRecord): Promise<CheckpointTuple | undefined> {
    const { log } = snapshot;
    const { namespace, checkpointId, parentId } = record;
    const checkpoint = await this.#deserialize<Checkpoint>(record.checkpoint);
    const values = await Promise.all(
      Object.entries(checkpoint.channel_versions).map(([channel, version]) =>
        this.#loadValue(snapshot, record, { namespace, channel, version }),
      ),
    );
    if (!values.every((entries) => entries !== undefined)) return undefined;
    checkpoint.channel_values = Object.fromEntries(values.flat());
    if (checkpoint.v < 4 && parentId !== undefined)
      await this.#migratePendingSends(checkpoint, log.getWrites(namespace, parentId));
    const pendingWrites = log
      .getWrites(namespace, checkpointId)
      .map(async ({ taskId, channel, value }): Promise<[string, string, unknown]> => [
        taskId,
        channel,
        await this.#deserialize(value),
      ]);
    return {
      config: createConfig(log.threadId, namespace, checkpointId),
      checkpoint,
      pendingWrites: await Promise.all(pendingWrites),
      metadata: await this.#deserialize<CheckpointMetadata>(record.metadata),
      ...(parentId !== undefined && { parentConfig: createConfig(log.threadId, namespace, parentId) }),
    };
  }

  /** Returns the channel with its value, no entry if it is empty at that version, or undefined if it was deleted. */
  async #loadValue(
    { log, sessions }: Snapshot,
    record: CheckpointRecord,
    key: Omit<ValueRecord, "value">,
  ): Promise<[string, unknown][] | undefined> {
    const index = log.getValueIndex(record, key.channel, key.version);
    if (index === undefined) return [];
    const stored = await sessions.readValue(index);
    if (!stored) return undefined;
    const { value, ...storedKey } = stored;
    return isDeepStrictEqual(storedKey, key) ? [[key.channel, await this.#deserialize(value)]] : undefined;
  }

  /** Before checkpoint format 4, pending sends were writes of the parent checkpoint. */
  async #migratePendingSends(checkpoint: Checkpoint, parentWrites: WriteRecord[]): Promise<void> {
    const sends = parentWrites.filter(({ channel }) => channel === TASKS).map(({ value }) => this.#deserialize(value));
    const versions = Object.values(checkpoint.channel_versions);
    checkpoint.channel_values[TASKS] = await Promise.all(sends);
    checkpoint.channel_versions[TASKS] = versions.length > 0 ? maxChannelVersion(...versions) : 1;
  }

  #serializeValues(namespace: string, checkpoint: Checkpoint, versions: ChannelVersions): Promise<ValueRecord[]> {
    const records = Object.entries(versions)
      .filter(([channel]) => Object.hasOwn(checkpoint.channel_values, channel))
      .map(async ([channel, version]) => {
        return { namespace, channel, version, value: await this.#serialize(checkpoint.channel_values[channel]) };
      });
    return Promise.all(records);
  }

  async #serialize(value: unknown): Promise<SerializedValue> {
    const [type, data] = await this.serde.dumpsTyped(value);
    return encodeValue(type, wrapBytes(data));
  }

  async #deserialize<Value>(serialized: SerializedValue): Promise<Value> {
    return (await this.serde.loadsTyped(serialized.type, new Uint8Array(decodeValue(serialized)))) as Value;
  }
}

/** A percent-encoded ID can exceed the size limit or the token's prefix. This client then cannot have written it. */
function ignoreInaccessibleId(error: unknown): false {
  if (error instanceof TooLargeError || error instanceof PermissionDeniedError) return false;
  throw error;
}

/** An undefined `namespace` or `checkpointId` matches every checkpoint. */
function findCheckpoints(
  log: ThreadLog,
  namespace: string | undefined,
  checkpointId: string | undefined,
): CheckpointRecord[] {
  return log.checkpoints.filter(
    (record) =>
      record.namespace === (namespace ?? record.namespace) &&
      record.checkpointId === (checkpointId ?? record.checkpointId),
  );
}
