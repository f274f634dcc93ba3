import { isDeepStrictEqual } from "node:util";
import type { RunnableConfig } from "@langchain/core/runnables";
import {
  BaseCheckpointSaver,
  type ChannelVersions,
  type Checkpoint,
  type CheckpointListOptions,
  type CheckpointMetadata,
  type CheckpointTuple,
  type PendingWrite,
  type SerializerProtocol,
  WRITES_IDX_MAP,
} from "@langchain/langgraph-checkpoint";
import type { QcommitClient } from "./client.js";
import { HistoryChangedError } from "./errors.js";
import {
  createConfig,
  listSchema,
  parseConfig,
  pruneSchema,
  requireField,
  saverSchema,
  validateCheckpoint,
  validateThreadId,
  validateWrites,
} from "./langgraph-arguments.js";
import { type ChunkEncoder, formatVersion, type SerializedValue } from "./langgraph-chunks.js";
import {
  findMissingHistory,
  findPosition,
  getDependencies,
  hasInheritedValues,
  isUnordered,
} from "./langgraph-conditions.js";
import { findEmptyVersions, type ThreadLog, type ThreadRecord, unorderedFormatVersion } from "./langgraph-log.js";
import type { PositionedCheckpoint } from "./langgraph-order.js";
import { Creation, RunOrder } from "./langgraph-overlap.js";
import { ignoreForeignThread } from "./langgraph-owner.js";
import { selectLatestRecords } from "./langgraph-prune.js";
import { type DeltaHistories, getEnclosingIds, stubStep, ThreadReader } from "./langgraph-reader.js";
import {
  attachRun,
  getRun,
  type GraphRun,
  hasExitDurability,
  hasInheritedCheckpointId,
  isRunConfig,
} from "./langgraph-run.js";
import { ThreadStore } from "./langgraph-store.js";
import { validateOptions } from "./options.js";
import { validateArray, validateClient, validateObject, validateString } from "./validation.js";
import { WriterFence } from "./writer-fence.js";

/** The options of {@link QcommitSaver}. */
export interface QcommitSaverOptions {
  /** The prefix of the session IDs. Default "langgraph/". */
  prefix?: string;
  serde?: SerializerProtocol;
  /** The stored bytes of the recently used threads that stay in memory. Default 64 MiB. */
  cacheSize?: number;
  /** Lets `deleteThread` and `prune` remove threads without a stored owner. Set it if no other saver's prefix overlaps. */
  ownsUnmarkedThreads?: boolean;
}

/** The options of {@link QcommitSaver.prune}. */
export interface PruneOptions {
  /** Default "keep_latest". */
  strategy?: "keep_latest" | "delete";
}

/**
 * A LangGraph checkpointer. A thread is one session, which stores the bytes that its values share only once.
 * Each operation is atomic against other workers and crashes.
 */
export class QcommitSaver extends BaseCheckpointSaver {
  readonly #threads: ThreadStore;
  readonly #ownsUnmarkedThreads: boolean;
  /** The log that served each tuple, by the tuple's config. A prune can precede the read of its delta channels. */
  readonly #tupleLogs = new WeakMap<RunnableConfig, WeakRef<ThreadLog>>();

  constructor(client: QcommitClient, options: QcommitSaverOptions = {}) {
    validateClient(client);
    validateOptions(options, saverSchema);
    super(options.serde);
    this.#threads = new ThreadStore(new WriterFence(client), options.prefix ?? "langgraph/", options.cacheSize);
    this.#ownsUnmarkedThreads = options.ownsUnmarkedThreads ?? false;
  }

  /**
   * Makes this saver the writer of a thread, and returns the epoch. Once another writer has been acquired, its changes
   * of the thread fail with `WriterFencedError`. A saver acquires a thread only once.
   */
  async acquireWriter(threadId: string): Promise<number> {
    validateThreadId("threadId", threadId);
    return this.#threads.useSession(threadId, (session) => session.acquireWriter());
  }

  /** The random fraction keeps the values of two forks of a thread distinct. */
  override getNextVersion(current: number | undefined): number {
    return Math.floor(current ?? 0) + 1 + Math.random() / 2;
  }

  async getTuple(config: RunnableConfig): Promise<CheckpointTuple | undefined> {
    const { threadId, namespace = "", checkpointId } = parseConfig(config);
    if (threadId === undefined) return undefined;
    const run = attachRun(config, threadId);
    const reader = await this.#readThread(threadId, run);
    const record = await reader.findCheckpoint(namespace, checkpointId);
    if (!record) {
      // The run would start from an empty state, and store that as the latest one.
      const namesCheckpoint = checkpointId !== undefined && isRunConfig(config) && !hasInheritedCheckpointId(config);
      const hidesState = namesCheckpoint && reader.log.latestCheckpoints.has(namespace);
      if (hidesState) throw createMissingCheckpointError(threadId, checkpointId);
      return undefined;
    }
    if (!run) reader.log.readPositions.set(record, reader.log.lastPosition);
    if (run && namespace === "") run.hasLoadedRoot = true;
    run?.addWrites(record, reader.log.getWrites(namespace, record.checkpointId));
    const tuple = await reader.loadTuple(threadId, record);
    if (tuple) this.#tupleLogs.set(tuple.config, new WeakRef(reader.log));
    return tuple;
  }

  override async getDeltaChannelHistory(
    options: Parameters<BaseCheckpointSaver["getDeltaChannelHistory"]>[0],
  ): Promise<DeltaHistories> {
    validateObject("options", options);
    validateArray("channels", options.channels);
    for (const [index, channel] of options.channels.entries()) validateString(`channels[${index}]`, channel);
    const { threadId, namespace = "", checkpointId } = parseConfig(options.config);
    if (threadId === undefined) return super.getDeltaChannelHistory(options);
    const reader = await this.#readThread(threadId);
    const record = await reader.findCheckpoint(namespace, checkpointId);
    if (record || checkpointId === undefined) return reader.loadDeltaHistories(record, options.channels);
    const tupleLog = this.#tupleLogs.get(options.config)?.deref();
    const prunedRecord = tupleLog?.getCheckpoint(namespace, checkpointId);
    if (!tupleLog || !prunedRecord || !reader.log.isKnown(prunedRecord)) {
      throw createMissingCheckpointError(threadId, checkpointId);
    }
    return new ThreadReader(tupleLog, this.serde).loadDeltaHistories(prunedRecord, options.channels);
  }

  async *list(config: RunnableConfig, options: CheckpointListOptions = {}): AsyncGenerator<CheckpointTuple> {
    const { threadId, namespace, checkpointId } = parseConfig(config);
    validateOptions(options, listSchema);
    const beforeId = options.before && parseConfig(options.before).checkpointId;
    const filter = Object.entries<unknown>(options.filter ?? {}).filter(([, value]) => value !== undefined);
    let remainingCount = options.limit ?? Infinity;
    if (remainingCount <= 0) return;
    const run = getRun(config);
    for await (const listedId of threadId === undefined ? this.#threads.listThreads() : [threadId]) {
      const reader = await this.#readThread(listedId, run).catch(threadId ? undefined : ignoreForeignThread);
      if (!reader) continue;
      // LangGraph starts a replayed subgraph from the result of this query, or from an empty state.
      const isReplay = isRunConfig(config) && namespace && beforeId && options.limit === 1;
      const boundId = isReplay && run?.isUnstoredCheckpoint(reader.log, beforeId) ? undefined : beforeId;
      if (isReplay && boundId) await reader.checkReplay(namespace, boundId);
      for await (const record of reader.listCheckpoints(namespace, checkpointId, boundId)) {
        const metadata = await reader.loadValue<Record<string, unknown>>(record.metadata);
        if (!filter.every(([key, value]) => isDeepStrictEqual(metadata[key], value))) continue;
        const tuple = await reader.loadTuple(listedId, record);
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
    const { id: checkpointId, channel_values: channelValues } = checkpoint;
    const creation = new Creation({ namespace, checkpointId });
    const inheritsValues = parentId !== undefined || metadata.source === "fork";
    const allVersions = { ...(inheritsValues && checkpoint.channel_versions), ...newVersions };
    const versions = Object.entries(allVersions).filter(([channel]) => Object.hasOwn(channelValues, channel));
    const inheritedVersions = versions.filter(([channel]) => !Object.hasOwn(newVersions, channel));
    const pendingValues = versions
      .filter(([channel]) => Object.hasOwn(newVersions, channel))
      .map(async ([channel, version]) => ({ channel, version, value: await this.#serialize(channelValues[channel]) }));
    const emptyVersions = findEmptyVersions(newVersions, Object.keys(channelValues));
    // A field's default has no version until a node writes it, so it stays in the checkpoint.
    const unversionedValues = Object.entries(channelValues).filter(
      ([channel]) => !Object.hasOwn(checkpoint.channel_versions, channel) && !Object.hasOwn(newVersions, channel),
    );
    const storedCheckpoint: PositionedCheckpoint = {
      ...checkpoint,
      channel_values: Object.fromEntries(unversionedValues),
    };
    delete storedCheckpoint.qcommit_follows;
    const [serializedCheckpoint, serializedMetadata, values] = await Promise.all([
      this.#serialize(storedCheckpoint),
      this.#serialize(metadata),
      Promise.all(pendingValues),
    ]);
    const updatesStoredState =
      ["update", "fork"].includes(metadata.source) &&
      Object.keys(checkpoint.channel_versions).some((channel) => !Object.hasOwn(newVersions, channel));
    const belongsToRun = isRunConfig(config);
    const endsRun = hasExitDurability(config) && metadata.step !== stubStep;
    const child = {
      namespace,
      parentId,
      checkpoint,
      metadata,
      inheritedVersions,
      belongsToRun,
      updatesStoredState,
      endsRun,
    };
    const run = getRun(config);
    const order = run?.order ?? new RunOrder();
    const attempt = { hasInheritedValues: false };
    const encodeRecord = (encoder: ChunkEncoder, log: ThreadLog): ThreadRecord | undefined => {
      attempt.hasInheritedValues = hasInheritedValues(log, child);
      if (!attempt.hasInheritedValues) return undefined;
      const position = findPosition(log, child, run);
      return {
        formatVersion: isUnordered(log, child, position) ? unorderedFormatVersion : formatVersion,
        kind: "checkpoint",
        namespace,
        checkpointId,
        parentId,
        follows: position.slice(0, -1),
        runId: run?.id,
        ...order.createFields(log, creation, parentId, config.signal?.aborted ?? false),
        checkpoint: encoder.encodeValue(serializedCheckpoint),
        metadata: encoder.encodeValue(serializedMetadata),
        values: values.map((entry) => ({ ...entry, value: encoder.encodeValue(entry.value) })),
        emptyVersions,
      };
    };
    const storedLog = await this.#threads.appendRecord(threadId, {
      checkpointId,
      run,
      getDependencies: (log, guard) => getDependencies(log, guard, child),
      findMissingHistory: (log) => findMissingHistory(new ThreadReader(log, this.serde), child, run),
      encodeRecord,
    });
    // If the parent was pruned during a run, the unchanged values must be stored again.
    if (!attempt.hasInheritedValues) return this.put(config, checkpoint, metadata, allVersions);
    order.observeCommit(storedLog, creation);
    run?.addEnclosedPosition(
      getEnclosingIds(metadata),
      storedLog.getPosition(storedLog.getCheckpoint(namespace, checkpointId)),
    );
    if (parentId !== undefined) run?.releaseWrites({ namespace, checkpointId: parentId });
    return createConfig(threadId, namespace, checkpointId);
  }

  async putWrites(config: RunnableConfig, writes: PendingWrite[], taskId: string, taskPath = ""): Promise<void> {
    const fields = parseConfig(config);
    const threadId = requireField("thread_id", fields.threadId);
    const checkpointId = requireField("checkpoint_id", fields.checkpointId);
    validateWrites(writes);
    validateString("taskId", taskId);
    validateString("taskPath", taskPath);
    if (writes.length === 0) return;
    const pendingWrites = writes.map(async ([channel, value], index) => ({
      writeIndex: (Object.hasOwn(WRITES_IDX_MAP, channel) ? WRITES_IDX_MAP[channel] : undefined) ?? index,
      channel,
      value: await this.#serialize(value),
    }));
    const serializedWrites = await Promise.all(pendingWrites);
    const namespace = fields.namespace ?? "";
    const [key, run] = [{ namespace, checkpointId }, getRun(config)];
    const encodeRecord = (encoder: ChunkEncoder, log: ThreadLog): ThreadRecord => ({
      formatVersion,
      kind: "writes",
      namespace,
      checkpointId,
      taskId,
      taskPath,
      runId: log.isKnown(key) ? undefined : run?.id,
      writes: serializedWrites.map((write) => ({ ...write, value: encoder.encodeValue(write.value) })),
    });
    await this.#threads.appendRecord(threadId, { checkpointId, run, getDependencies: () => [key], encodeRecord });
    const writeKeys = serializedWrites.map(({ writeIndex }) => ({ taskId, writeIndex }));
    run?.addWrites(key, writeKeys);
  }

  async deleteThread(threadId: string): Promise<void> {
    validateThreadId("threadId", threadId);
    await this.#threads.useSession(threadId, (session) => session.deleteThread(this.#ownsUnmarkedThreads));
  }

  /**
   * Removes all checkpoints of each thread but the latest of each namespace, and those that a run needs to continue
   * from them. The strategy "delete" deletes the threads. Each thread changes atomically.
   */
  async prune(threadIds: readonly string[], options: PruneOptions = {}): Promise<void> {
    validateArray("threadIds", threadIds);
    for (const [index, threadId] of threadIds.entries()) validateThreadId(`threadIds[${index}]`, threadId);
    validateOptions(options, pruneSchema);
    for (const threadId of threadIds) {
      await this.#threads.useSession(threadId, (session) =>
        options.strategy === "delete"
          ? session.deleteThread(this.#ownsUnmarkedThreads)
          : session.retainRecords(this.#ownsUnmarkedThreads, (log) =>
              selectLatestRecords(new ThreadReader(log, this.serde)),
            ),
      );
    }
  }

  /**
   * Converts every thread of format 1, so that it shrinks and a prefix of its thread ID selects its session.
   * Returns their count. A write to such a thread also converts it.
   */
  async migrateThreads(): Promise<number> {
    let threadCount = 0;
    for await (const threadId of this.#threads.listThreads()) {
      const migration = this.#threads.useSession(threadId, (session) => session.migrateThread());
      if (await migration.catch(ignoreForeignThread)) threadCount++;
    }
    return threadCount;
  }

  async #readThread(threadId: string, run?: GraphRun): Promise<ThreadReader> {
    return new ThreadReader(await this.#threads.readLog(threadId, run), this.serde);
  }

  /** Copies the bytes, because the serializer returns a caller's Uint8Array itself. */
  async #serialize(value: unknown): Promise<SerializedValue> {
    const [type, bytes] = await this.serde.dumpsTyped(value);
    return [type, Buffer.from(bytes)];
  }
}

function createMissingCheckpointError(threadId: string, checkpointId: string): HistoryChangedError {
  return new HistoryChangedError(
    `thread ${JSON.stringify(threadId)} has no checkpoint ${checkpointId}; it was pruned, deleted or lost by a restore`,
  );
}
