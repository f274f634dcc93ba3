import { randomUUID } from "node:crypto";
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
import { createFingerprint, extendFingerprint, type Fingerprint } from "./agent-fingerprints.js";
import { type History, HistoryStore, isControl } from "./agent-history.js";
import { decodeItem, encodeItems } from "./agent-items.js";
import { getPauseReferences, markPausesAnswered, setPauseReference } from "./agent-pause-references.js";
import { getDecidedIds } from "./agent-pauses.js";
import { getRejectionTracker } from "./agent-rejections.js";
import { RunTracker, startRead } from "./agent-runs.js";
import { findPendingIds, getResultId } from "./agent-tool-calls.js";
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
  /** The last read or compaction without a `RunContext`. */
  #directSource: CompactionSource | undefined;
  readonly #tracker: RunTracker;

  constructor(client: QcommitClient, sessionId: string) {
    validateClient(client);
    validateSessionId(sessionId);
    this.#client = client;
    this.#sessionId = sessionId;
    this.#store = new HistoryStore(client, sessionId);
    this.#tracker = new RunTracker(sessionId);
  }

  getSessionId(): Promise<string> {
    return Promise.resolve(this.#sessionId);
  }

  /** Returns the last `limit` items, or all, oldest first. It skips a message that is not a JSON object. */
  async getItems(limit = Infinity, runContext?: RunContext): Promise<AgentInputItem[]> {
    validateLimit("limit", limit);
    if (limit <= 0) return [];
    const start = startRead(runContext);
    for (let lastCount = limit; ; lastCount *= 2) {
      const history = await this.#store.readHistory(lastCount === Infinity ? undefined : lastCount);
      const isWholeSession = history.nextIndex - history.firstIndex < lastCount;
      if (history.hasMissingParts && !isWholeSession) continue;
      const items = this.#decodeHistory(history);
      if (items.length < limit && !isWholeSession) continue;
      const source = isWholeSession ? new CompactionSource(history.messages) : CompactionSource.fromLastItem(history);
      const lastItems = items.slice(-limit);
      this.#tracker.recordRead(lastItems, { ...start, source }, runContext);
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
    // The caller may reuse its array during the write.
    items = [...items];
    if (runContext) {
      const runs = this.#tracker.getRuns(runContext);
      this.#registerPause(items, messages, runContext, () => runs.createFingerprints(runContext));
    }
    await this.#runWrite(async () => {
      // A read during the write creates another source, which may have `messages` already.
      const directSource = runContext ? undefined : this.#directSource;
      // Without runContext, the items may be the application's own, which no run has received.
      const recordItems = this.#tracker
        .getRuns(runContext)
        .prepareAppend(items, runContext ? messages : [], runContext);
      await this.#store.writeMessages(messages, { kind: "append" });
      directSource?.recordWrite([], messages);
      recordItems();
      if (!runContext) return;
      this.#markAnswered(runContext, new Set(items.map(getResultId)));
      this.#registerFinalReply(items, runContext);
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
  }

  /**
   * Replaces the items that the run has read or added with `items`, which summarize them. The items that others have
   * added since follow the compaction item. Without `runContext`, it replaces those of this object's last read.
   * It throws `HistoryChangedError` if summarized items have been removed, as by a deletion during the run.
   * It also throws that if the run's input is unknown. The session is then unchanged.
   */
  async replaceHistoryWithCompaction(items: AgentInputItem[], runContext?: RunContext): Promise<void> {
    const messages = encodeItems(items);
    items = [...items];
    const outcome = await this.#runWrite(() =>
      retryOnConflict(() => this.#replaceReadHistory(items, messages, runContext)),
    );
    const runs = this.#tracker.getRuns(runContext);
    if (runContext) {
      const decidedIds = new Set([...getDecidedIds(runContext), ...runs.findEnclosingCallIds(runContext)]);
      if (outcome === "replaced") markPausesAnswered(runContext, this.#sessionId, decidedIds);
      const rejections = getRejectionTracker(runContext, this.#sessionId);
      // The compaction of one of several runs does not show that a rejected one has resumed.
      if (rejections.unfinishedRunCount <= 1) rejections.markAnswered(decidedIds);
      rejections.activePauseIds.clear();
      if (outcome === "replaced") {
        this.#registerPause(items, messages, runContext, () => [createFingerprint(new CompactionSource([]))]);
        this.#registerFinalReply(items, runContext);
      }
    }
    runs.resetSources(outcome === "replaced");
    runs.prepareAppend(items, messages, runContext)();
    if (outcome === "replaced") return;
    if (outcome === "unknown") {
      throw new HistoryChangedError(
        `session ${JSON.stringify(this.#sessionId)}: the compaction was not stored, because its run's input is unknown ` +
          "or another run has compacted it; start a new run with a new RunContext",
      );
    }
    throw new HistoryChangedError(
      `session ${JSON.stringify(this.#sessionId)} was deleted, truncated or compacted after the read of the compacted history`,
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

  /** If `items` have a pending call, records in `runContext` that its run's input is one of `getInputs` and `messages`. */
  #registerPause(
    items: AgentInputItem[],
    messages: Message[],
    runContext: RunContext,
    getInputs: () => Fingerprint[],
  ): void {
    const callIds = findPendingIds(items);
    if (callIds.length === 0) return;
    const fingerprints = getInputs().map((input) => extendFingerprint(input, messages, callIds));
    setPauseReference(runContext, {
      sessionId: this.#sessionId,
      pauseId: randomUUID(),
      callIds,
      fingerprints,
      isOnlyRun: getRejectionTracker(runContext, this.#sessionId).unfinishedRunCount <= 1,
    });
  }

  /** Records the end of a run if `items` end with a reply and have no pending call. */
  #registerFinalReply(items: AgentInputItem[], runContext: RunContext): void {
    const lastItem = items.at(-1);
    if (!lastItem || !("role" in lastItem) || lastItem.role !== "assistant" || findPendingIds(items).length > 0) return;
    const hasUnansweredPause = getPauseReferences(runContext, this.#sessionId).some(({ isAnswered }) => !isAnswered);
    getRejectionTracker(runContext, this.#sessionId).recordFinalReply(hasUnansweredPause);
  }

  #markAnswered(runContext: RunContext, callIds: Set<string | undefined>): void {
    markPausesAnswered(runContext, this.#sessionId, callIds);
    getRejectionTracker(runContext, this.#sessionId).markAnswered(callIds);
  }

  async #replaceReadHistory(
    items: AgentInputItem[],
    replacement: Message[],
    runContext: RunContext | undefined,
  ): Promise<"replaced" | "unknown" | "refused"> {
    const summaryCount = items.findLastIndex(({ type }) => type === "compaction") + 1 || items.length;
    const history = await this.#store.readHistory();
    const concurrentMessages = runContext
      ? this.#tracker.getRuns(runContext).findConcurrentMessages(history, runContext)
      : (this.#directSource ?? CompactionSource.fromLastItem(history)).findConcurrentMessages(history);
    if (!concurrentMessages) return "refused";
    // Only the summary has the run's unstored items, so the run must not succeed without it.
    if (concurrentMessages === "unknown") return "unknown";
    // The runner omits everything before the last compaction item from a model's input, so only one can be stored.
    if (concurrentMessages.some((message) => decodeItem(message)?.type === "compaction")) return "refused";
    const messages = [...replacement.slice(0, summaryCount), ...concurrentMessages, ...replacement.slice(summaryCount)];
    const controls = history.messages.filter(isControl);
    await this.#store.writeMessages([...controls, ...messages], { kind: "replace", expectedVersion: history.version });
    if (!runContext) this.#directSource &&= new CompactionSource(replacement);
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
    return this.#runWrite(() => retryOnConflict(update));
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
