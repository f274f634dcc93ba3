import { getBackoffMs } from "./backoff.js";
import { defaultTimeoutMs } from "./call.js";
import { createCommitId } from "./commit-id.js";
import { createCommitRequest } from "./commit-request.js";
import { createCursorFormatter, parseCursor } from "./cursor.js";
import { deletePages } from "./delete-prefix.js";
import { HistoryChangedError, InvalidArgumentError, NotFoundError } from "./errors.js";
import { FetchTransport } from "./fetch-transport.js";
import { connectFramed } from "./framed-transport.js";
import { Interruption } from "./interruption.js";
import {
  clientSchema,
  commitSchema,
  copyOptions,
  deletePrefixSchema,
  hasUrls,
  listSchema,
  maxListLimit,
  rangeSchema,
  readSchema,
  requestSchema,
  validateClientOptions,
  validateOptions,
  watchPrefixSchema,
  watchSchema,
  writerSchema,
  writeSchema,
} from "./options.js";
import { iteratePages, watchPages } from "./page-reader.js";
import type { Transport } from "./transport.js";
import type * as types from "./types.js";
import { maxCommitSize, parseListCursor, validateKey, validateSessionId } from "./validation.js";
import { createWatchIterator } from "./watch-iterator.js";
import { getResult, type pb } from "./wire.js";
import { Writer } from "./writer.js";
import { acquireOwnEpoch } from "./writer-acquisition.js";

const maxHistoryReadCount = 5;
const writerBatchSize = 64 << 10;
/** Bounds the pushes that a watch of a prefix can have queued. */
const prefixPushCredit = 4 << 20;

/** A client of a qcommit cluster. Share one in a process: it batches concurrent requests. */
export class QcommitClient {
  readonly #transport: Transport;
  readonly #timeoutMs: number;

  private constructor(transport: Transport, timeoutMs = defaultTimeoutMs) {
    this.#transport = transport;
    this.#timeoutMs = timeoutMs;
  }

  /** Returns a client once any endpoint has answered. It keeps the process alive only during requests. */
  static async connect(options: types.ClientOptions): Promise<QcommitClient> {
    options = copyOptions(options, clientSchema);
    validateClientOptions(options);
    options.endpoints = [...options.endpoints];
    options.tls &&= { ca: options.tls.ca && Buffer.from(options.tls.ca) };
    const transport = hasUrls(options.endpoints) ? new FetchTransport(options).connect() : connectFramed(options);
    return new QcommitClient(await transport, options.timeoutMs);
  }

  /**
   * Changes a session atomically, and resolves once two replicas have synced the change. Concurrent
   * writes to a session take effect in call order. `messages` is copied before the call returns.
   */
  async commit(
    sessionId: string,
    messages: readonly types.Message[],
    options: types.CommitOptions = {},
  ): Promise<types.CommitResult> {
    validateOptions(options, commitSchema);
    const { sequence } = options;
    if (sequence !== undefined && options.commitId !== undefined) {
      throw new InvalidArgumentError("sequence and commitId are mutually exclusive");
    }
    const commitId = options.commitId ?? (sequence === undefined ? createCommitId() : "");
    const commit = createCommitRequest(sessionId, commitId, messages, options);
    return getResult(await this.#execute(sessionId, { commit }, options), "commit");
  }

  /**
   * Starts a new writer of a session, which it creates if that is missing. Every later commit of the previous writer
   * fails with `WriterFencedError`. A `commitId` yields one working writer at most: if it is repeated, the new
   * writer fails with that error.
   */
  async acquireWriter(sessionId: string, options: types.WriterOptions = {}): Promise<Writer> {
    options = copyOptions(options, writerSchema);
    validateOptions(options, writerSchema);
    const { maxInFlightCount = 4, maxBufferedBytes = 4 << 20, ...commitOptions } = options;
    const { timeoutMs = this.#timeoutMs } = options;
    const { acquisition, failure } = await acquireOwnEpoch(this.commit.bind(this, sessionId), commitOptions, timeoutMs);
    const batchOptions = { timeoutMs, isWriterBatch: true };
    const sendCommit = (commit: pb.CommitRequest) => {
      // Over HTTP, a node of 0.5.0 refuses the field. One commit in flight can be retried without it.
      commit.ownsEpoch = this.#transport.canPipeline;
      return this.#transport.execute({ commit }, sessionId, batchOptions);
    };
    // Without pipelining, one larger batch carries as much in a round trip.
    const limits = this.#transport.canPipeline
      ? { maxInFlightCount, maxBatchSize: writerBatchSize, maxBufferedBytes }
      : {
          maxInFlightCount: 1,
          maxBatchSize: Math.min(maxInFlightCount * writerBatchSize, maxCommitSize),
          maxBufferedBytes,
        };
    return new Writer(sessionId, acquisition, sendCommit, limits, failure);
  }

  /** Deletes a session, and returns whether it existed. */
  async delete(sessionId: string, options: types.WriteOptions = {}): Promise<boolean> {
    validateOptions(options, writeSchema);
    const { commitId = createCommitId(), expectedVersion, writerEpoch } = options;
    const operation = { delete: { sessionId, commitId, expectedVersion, writerEpoch } };
    return getResult(await this.#execute(sessionId, operation, options), "delete").deleted;
  }

  /**
   * Deletes, or with `dryRun` counts, the sessions with a nonempty `prefix` that exist when it starts. It is not atomic:
   * once a session may have been deleted, every error is an `IncompleteDeleteError`.
   */
  async deletePrefix(prefix: string, options: types.DeletePrefixOptions = {}): Promise<types.DeletePrefixResult> {
    validateKey("prefix", prefix);
    options = copyOptions(options, deletePrefixSchema);
    validateOptions(options, deletePrefixSchema);
    return deletePages(async (cursor, dryRun) => {
      const response = await this.#transport.execute({ deletePrefix: { prefix, cursor, dryRun } }, prefix, options);
      return getResult(response, "deletePrefix");
    }, options);
  }

  /** Returns one page of about 4 MiB. With `afterVersion` and `waitMs`, it is a long poll. */
  async read(sessionId: string, options: types.ReadOptions = {}): Promise<types.Page> {
    validateOptions(options, readSchema);
    const { fromIndex, lastCount, limit, afterVersion, waitMs, withCommitTimes } = options;
    const read = { sessionId, fromIndex, lastCount, limit, afterVersion, waitMs, withCommitTimes };
    return getResult(await this.#execute(sessionId, { read }, options), "read");
  }

  /**
   * Iterates over pages that form one contiguous history, or throws `HistoryChangedError`. `limit`
   * applies to all pages together.
   */
  readPages(sessionId: string, options: types.ReadOptions = {}): AsyncGenerator<types.Page, void> {
    return this.#readPages(sessionId, copyOptions(options, readSchema));
  }

  async *#readPages(sessionId: string, options: types.ReadOptions): AsyncGenerator<types.Page, void> {
    validateOptions(options, readSchema);
    yield* iteratePages(sessionId, (pageOptions) => this.read(sessionId, pageOptions), options);
  }

  /**
   * Returns all pages as one, and starts again up to four times if the history changes meanwhile.
   * A missing session has version 0 and no messages.
   */
  async readAll(sessionId: string, options: types.RangeOptions = {}): Promise<types.Page> {
    options = copyOptions(options, rangeSchema);
    validateOptions(options, rangeSchema);
    for (let readCount = 1; ; readCount++) {
      const pages: types.Page[] = [];
      try {
        for await (const page of this.readPages(sessionId, options)) pages.push(page);
      } catch (error) {
        if (error instanceof HistoryChangedError && readCount < maxHistoryReadCount) continue;
        if (!(error instanceof NotFoundError)) throw error;
      }
      const lastPage = pages.at(-1) ?? { nextIndex: 0, version: 0, hasMore: false, rewriteVersion: 0 };
      // concat copies whole arrays, and flatMap one element at a time.
      const messages = ([] as Buffer[]).concat(...pages.map((page) => page.messages));
      const history: types.Page = { ...lastPage, firstIndex: pages[0]?.firstIndex ?? 0, messages };
      if (options.withCommitTimes) history.commitTimes = pages.flatMap((page) => page.commitTimes ?? []);
      return history;
    }
  }

  /**
   * Iterates like `readPages`, and then over each new commit's messages. It waits for a missing session, and
   * ends after the last page of a closed one. To resume, pass the last page's `cursor`.
   */
  watch(sessionId: string, options: types.WatchOptions = {}): AsyncGenerator<types.WatchPage, void> {
    return createWatchIterator(options, watchSchema, (validOptions) => this.#watchSession(sessionId, validOptions));
  }

  #watchSession(sessionId: string, options: types.WatchOptions): AsyncGenerator<types.WatchPage, void> {
    validateSessionId(sessionId);
    const hash = this.#transport.hashId(sessionId);
    const { cursor, timeoutMs, signal, ...range } = options;
    const start = cursor ? { ...range, ...parseCursor(hash, cursor), lastCount: undefined } : range;
    const subscribe = (read: pb.ReadRequest) => this.#transport.subscribe({ read }, sessionId, { timeoutMs, signal });
    return watchPages(sessionId, subscribe, createCursorFormatter(hash), start);
  }

  /**
   * Iterates over the changes of all sessions whose IDs start with `prefix`, deletes included. It may skip to a
   * session's newest version. The first page shows that the watch has started. To resume, pass the last page's `cursor`.
   */
  watchPrefix(prefix: string, options: types.WatchPrefixOptions = {}): AsyncGenerator<types.ChangePage, void> {
    return createWatchIterator(options, watchPrefixSchema, (validOptions) => this.#watchPrefix(prefix, validOptions));
  }

  async *#watchPrefix(prefix: string, options: types.WatchPrefixOptions): AsyncGenerator<types.ChangePage, void> {
    validateKey("prefix", prefix);
    // Every subscription starts with a page, so only a change shows that it has worked.
    let idleCount = 0;
    for (let { cursor = "" } = options; ;) {
      const nextStartTime = performance.now() + getBackoffMs(idleCount++);
      const skipExisting = cursor === "" && options.skipExisting === true;
      const watchPrefix = { prefix, cursor, skipExisting, pushCredit: prefixPushCredit };
      const subscription = this.#transport.subscribe({ watchPrefix }, prefix, options);
      try {
        for (let response = await subscription.takePage(); response; response = await subscription.takePage()) {
          const page = getResult(response, "watchPrefix");
          ({ cursor } = page);
          if (page.changes.length > 0) idleCount = 0;
          yield page;
        }
      } finally {
        subscription.cancel();
      }
      if (idleCount > 0 && nextStartTime > performance.now()) {
        const backoff = new Interruption(nextStartTime, options.signal);
        await backoff.wait(Infinity);
        backoff.dispose();
      }
    }
  }

  /** Returns the position after `page`, from which any watch can resume. */
  formatCursor(sessionId: string, page: types.Page): string {
    validateSessionId(sessionId);
    return createCursorFormatter(this.#transport.hashId(sessionId))(page);
  }

  /** Returns the version, index range and metadata of a session. */
  async stat(sessionId: string, options: types.RequestOptions = {}): Promise<types.SessionStatus> {
    validateOptions(options, requestSchema);
    return getResult(await this.#execute(sessionId, { stat: { sessionId } }, options), "stat");
  }

  /** Returns one page of sessions. */
  async list(options: types.ListOptions = {}): Promise<types.SessionList> {
    options = copyOptions(options, listSchema);
    validateOptions(options, listSchema);
    parseListCursor(options.cursor ?? "", options.order === "recent");
    return this.#transport.list(options);
  }

  /** Iterates over every session whose ID starts with `prefix`, sorted by ID. */
  listAll(prefix = "", options: types.RequestOptions = {}): AsyncGenerator<types.SessionSummary, void> {
    return this.#listAll(prefix, copyOptions(options, requestSchema));
  }

  async *#listAll(prefix: string, options: types.RequestOptions): AsyncGenerator<types.SessionSummary, void> {
    validateOptions(options, requestSchema);
    let cursor: string | undefined;
    do {
      const page = await this.list({ ...options, prefix, cursor, limit: maxListLimit });
      yield* page.sessions;
      cursor = page.cursor;
    } while (cursor !== undefined);
  }

  /**
   * Resolves when the earlier acknowledged changes of the session, or of every session, are published in the bucket.
   */
  async flush(sessionId?: string, options: types.RequestOptions = {}): Promise<void> {
    options = copyOptions(options, requestSchema);
    validateOptions(options, requestSchema);
    if (sessionId !== undefined) validateSessionId(sessionId);
    await this.#transport.flush(sessionId, options);
  }

  /** Fails the incomplete requests and closes the connections. */
  close(): void {
    this.#transport.close();
  }

  #execute(sessionId: string, operation: pb.Operation, options: types.RequestOptions): Promise<pb.Response> {
    validateSessionId(sessionId);
    return this.#transport.execute(operation, sessionId, options);
  }
}
