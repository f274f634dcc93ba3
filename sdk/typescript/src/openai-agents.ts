import {
  type AgentInputItem,
  applySessionHistoryMutations,
  type RunContext,
  type SessionHistoryRewriteArgs,
  type SessionHistoryRewriteAwareSession,
  type SessionHistoryTransactionArgs,
  type SessionHistoryTransactionAwareSession,
} from "@openai/agents";
import { CompactionSource } from "./agent-compaction.js";
import { type History, HistoryStore, isControl } from "./agent-history.js";
import { decodeItem, encodeItems } from "./agent-items.js";
import { type ActiveRuns, createDivergenceMarkers, RunTracker } from "./agent-runs.js";
import { applyTransaction, encodeTransaction } from "./agent-transactions.js";
import type { QcommitClient } from "./client.js";
import { retryOnConflict, runExclusive } from "./concurrency.js";
import { HistoryChangedError } from "./errors.js";
import { ItemCache } from "./item-cache.js";
import { type Schema, validateOptions } from "./options.js";
import type { Message, WriteOptions } from "./types.js";
import {
  validateArray,
  validateClient,
  validateInteger,
  validateLimit,
  validateObject,
  validateSessionId,
} from "./validation.js";

/** The options of `replaceItems`. */
export type ReplaceOptions = Pick<WriteOptions, "expectedVersion">;

const replaceSchema: Schema<ReplaceOptions> = { expectedVersion: validateInteger };

/** A `Session` of the OpenAI Agents SDK. Each item is one JSON message, and each change is atomic. */
export class QcommitSession implements SessionHistoryRewriteAwareSession, SessionHistoryTransactionAwareSession {
  /** Makes the runner pass its `RunContext`, which relates a compaction to the read of the same run. */
  readonly acceptsRunContext = true;
  readonly #client: QcommitClient;
  readonly #sessionId: string;
  readonly #itemCache = new ItemCache();
  readonly #store: HistoryStore;
  /** The last read without a `RunContext`, unless this object has since rewritten the history. */
  #directSource: CompactionSource | undefined;
  readonly #tracker = new RunTracker();

  constructor(client: QcommitClient, sessionId: string) {
    validateClient(client);
    validateSessionId(sessionId);
    this.#client = client;
    this.#sessionId = sessionId;
    this.#store = new HistoryStore(client, sessionId);
  }

  getSessionId(): Promise<string> {
    return Promise.resolve(this.#sessionId);
  }

  /** Returns the last `limit` items, or all, oldest first. It skips a message that is not a JSON object. */
  async getItems(limit = Infinity, runContext?: RunContext): Promise<AgentInputItem[]> {
    validateLimit("limit", limit);
    if (limit <= 0) return [];
    for (let lastCount = limit; ; lastCount *= 2) {
      const history = await this.#store.readHistory(lastCount === Infinity ? undefined : lastCount);
      const isWholeSession = history.nextIndex - history.firstIndex < lastCount;
      if (history.hasMissingParts && !isWholeSession) continue;
      const items = this.#decodeHistory(history);
      if (items.length < limit && !isWholeSession) continue;
      const source = isWholeSession ? new CompactionSource(history.messages) : CompactionSource.fromLastItem(history);
      const lastItems = items.slice(-limit);
      this.#tracker.recordRead(lastItems, source, runContext);
      if (!runContext) this.#directSource = CompactionSource.fromLastItem(history);
      return lastItems;
    }
  }

  /** Returns `item`. The runner calls this for the read that starts a run. */
  prepareHistoryItemForModelInput(item: AgentInputItem): AgentInputItem {
    this.#tracker.confirmModelInput(item);
    return item;
  }

  /** Returns `items`. The runner calls this for its other reads, which the model does not receive. */
  prepareHistoryItemsForPersistenceComparison(items: AgentInputItem[]): AgentInputItem[] {
    this.#tracker.discardRead(items);
    return items;
  }

  /** Returns all items, and the `expectedVersion` for `replaceItems`. */
  async getItemsWithVersion(): Promise<{ items: AgentInputItem[]; version: number }> {
    const history = await this.#store.readHistory();
    this.#directSource = CompactionSource.fromLastItem(history);
    return { items: this.#decodeHistory(history), version: history.version };
  }

  async addItems(items: AgentInputItem[], runContext?: RunContext): Promise<void> {
    const messages = encodeItems(items);
    if (messages.length === 0) return;
    const runs = this.#tracker.getAppendingRuns(items, runContext);
    const markers = runContext ? createDivergenceMarkers(items) : [];
    await this.#runWrite(async () => {
      // A read during the write creates another source, which may have `messages` already.
      const directSource = runContext ? undefined : this.#directSource;
      // Without runContext, the items may be the application's own, which no run has received.
      const recordItems = runs.prepareWrite(items, runContext ? messages : []);
      if (markers.length === 0) await this.#store.writeMessages(messages, { kind: "append" });
      else await retryOnConflict(() => this.#appendPendingCalls(messages, markers, runs));
      directSource?.recordWrite([], messages);
      recordItems();
    });
  }

  /**
   * Removes the last message and returns its item, or undefined if it is not a JSON object. Concurrent
   * callers get different items.
   */
  popItem(): Promise<AgentInputItem | undefined> {
    return this.#runUpdate(async () => {
      let history = await this.#store.readHistory(1);
      if (history.messages.every(isControl)) history = await this.#store.readHistory();
      const offset = history.messages.findLastIndex((message) => !isControl(message));
      const message = history.messages[offset];
      if (!message) return undefined;
      await this.#store.updateHistory(history, history.messages.toSpliced(offset, 1));
      const item = decodeItem(message);
      if (!item) this.#warnOfSkippedMessages(1, history.indexes[offset]);
      return item;
    });
  }

  async clearSession(): Promise<void> {
    await this.#runWrite(() => this.#client.delete(this.#sessionId));
  }

  /** Replaces the whole history. A reader sees either the previous items or `items`. */
  async replaceItems(items: AgentInputItem[], options: ReplaceOptions = {}): Promise<void> {
    validateOptions(options, replaceSchema);
    const messages = encodeItems(items);
    await this.#runWrite(() => this.#store.writeMessages(messages, { ...options, kind: "replace" }));
    this.#directSource = undefined;
  }

  /**
   * Replaces the items that the run has read or added with `items`, which summarize them. The items that others have
   * added since follow the compaction item. Without `runContext`, it replaces those of this object's last read.
   * It throws `HistoryChangedError` if summarized items have been removed, as by a deletion during the run.
   * If the run's input is unknown, it removes nothing, and appends only the items after the compaction item.
   */
  async replaceHistoryWithCompaction(items: AgentInputItem[], runContext?: RunContext): Promise<void> {
    const messages = encodeItems(items);
    const summaryCount = items.findLastIndex(({ type }) => type === "compaction") + 1 || items.length;
    const markers = runContext ? createDivergenceMarkers(items) : [];
    const outcome = await this.#runWrite(() =>
      retryOnConflict(() => this.#replaceReadHistory(messages, summaryCount, markers, runContext)),
    );
    const runs = this.#tracker.getRuns(runContext);
    runs.resetSources(outcome === "replaced");
    runs.prepareWrite(items, messages)();
    if (outcome !== "refused") return;
    throw new HistoryChangedError(
      `session ${JSON.stringify(this.#sessionId)} was deleted or truncated after the read of the compacted history`,
    );
  }

  /** Rewrites the history from the first changed item on, without losing a concurrent append. */
  async applyHistoryMutations(args: SessionHistoryRewriteArgs): Promise<void> {
    validateObject("args", args);
    validateArray("mutations", args.mutations);
    await this.#updateMessages((messages) => mutateMessages(messages, args));
  }

  /** Applies a transaction once for its `operationId`, which the session stores until it is cleared or replaced. */
  async applyHistoryTransaction(args: SessionHistoryTransactionArgs, runContext?: RunContext): Promise<void> {
    const transaction = encodeTransaction(args);
    await this.#updateMessages((messages) => applyTransaction(messages, transaction), runContext);
  }

  /** The run may resume in another process, so the session itself must tell whether the run has read all of it. */
  async #appendPendingCalls(messages: Message[], markers: Message[], runs: ActiveRuns): Promise<void> {
    const history = await this.#store.readHistory();
    const concurrentMessages = runs.findConcurrentMessages(history);
    const hasDiverged = !Array.isArray(concurrentMessages) || concurrentMessages.length > 0;
    await this.#store.updateHistory(history, [...history.messages, ...(hasDiverged ? markers : []), ...messages]);
  }

  async #replaceReadHistory(
    replacement: Message[],
    summaryCount: number,
    markers: Message[],
    runContext?: RunContext,
  ): Promise<"replaced" | "appended" | "refused"> {
    const history = await this.#store.readHistory();
    if (runContext) this.#tracker.restoreResumedSource(history, runContext);
    const source = runContext ? this.#tracker.getRuns(runContext) : this.#directSource;
    const concurrentMessages = source ? source.findConcurrentMessages(history) : [];
    if (!concurrentMessages) return "refused";
    if (concurrentMessages === "unknown") {
      await this.#store.updateHistory(history, [...history.messages, ...markers, ...replacement.slice(summaryCount)]);
      process.emitWarning(
        `session ${JSON.stringify(this.#sessionId)}: omitted a compaction item, because its run's input is unknown`,
        "QcommitWarning",
      );
      return "appended";
    }
    const messages = [
      ...history.messages.filter(isControl),
      ...replacement.slice(0, summaryCount),
      ...concurrentMessages,
      ...(concurrentMessages.length > 0 ? markers : []),
      ...replacement.slice(summaryCount),
    ];
    await this.#store.writeMessages(messages, { kind: "replace", expectedVersion: history.version });
    this.#directSource = undefined;
    return "replaced";
  }

  #updateMessages(update: (messages: Buffer[]) => Message[], runContext?: RunContext): Promise<void> {
    return this.#runUpdate(async () => {
      const history = await this.#store.readHistory();
      const messages = update(history.messages);
      await this.#store.updateHistory(history, messages);
      if (runContext) this.#tracker.getRuns(runContext).recordWrite(history.messages, messages);
    });
  }

  #runWrite<Result>(write: () => Promise<Result>): Promise<Result> {
    return runExclusive(this.#client, this.#sessionId, write);
  }

  #runUpdate<Result>(update: () => Promise<Result>): Promise<Result> {
    return this.#runWrite(async () => {
      const result = await retryOnConflict(update);
      this.#directSource = undefined;
      return result;
    });
  }

  #decodeHistory(history: History): AgentInputItem[] {
    const { messages, indexes } = history;
    const decoded = this.#itemCache.decodePage(history);
    const isSkipped = (message: Buffer, index: number) => !decoded[index] && !isControl(message);
    const skippedIndex = messages.findIndex(isSkipped);
    if (skippedIndex >= 0) {
      this.#warnOfSkippedMessages(messages.filter(isSkipped).length, indexes[skippedIndex]);
    }
    return decoded.filter((item) => item !== undefined);
  }

  #warnOfSkippedMessages(count: number, firstIndex: number | undefined): void {
    process.emitWarning(
      `session ${JSON.stringify(this.#sessionId)}: skipped ${count} messages that are not JSON objects, ` +
        `the first at index ${firstIndex}`,
      "QcommitWarning",
    );
  }
}

/**
 * Applies `mutations`. An unchanged or undecodable message keeps its bytes, because decoding and
 * encoding it again could alter what another interface wrote.
 */
function mutateMessages(messages: Buffer[], { mutations }: SessionHistoryRewriteArgs): Message[] {
  const items = messages.map((message, index): AgentInputItem => {
    return decodeItem(message) ?? { type: "unknown", providerData: { undecodableIndex: index } };
  });
  const originals = new Map<string, Buffer[]>();
  for (const [index, message] of messages.entries()) {
    const key = JSON.stringify(items[index]);
    const equalMessages = originals.get(key) ?? [];
    equalMessages.push(message);
    originals.set(key, equalMessages);
  }
  // A replacement that cannot be encoded must not match an original by its lossy key.
  encodeItems(mutations, "mutations");
  return applySessionHistoryMutations(items, mutations).flatMap<Message>(
    (item) => originals.get(JSON.stringify(item))?.shift() ?? encodeItems([item]),
  );
}
