import { AsyncLocalStorage } from "node:async_hooks";
import {
  type AgentInputItem,
  applySessionHistoryMutations,
  type OpenAIResponsesCompactionOwnershipAwareSession,
  type OpenAIResponsesCompactionResult,
  type RunContext,
  type SessionHistoryMutation,
  type SessionHistoryRewriteArgs,
  type SessionHistoryRewriteAwareSession,
  type SessionHistoryTransactionArgs,
  type SessionHistoryTransactionAwareSession,
} from "@openai/agents";
import { encodeContinuation, lacksAnsweredCall } from "./agent-continuation.js";
import { type History, HistoryStore, isControl, markOrigin, type Position } from "./agent-history.js";
import { decodeItem, encodeItems, isCompaction } from "./agent-items.js";
import { placeAfterSummary, RunView } from "./agent-run-view.js";
import { OpenRuns } from "./agent-runs.js";
import { findOrphanResultIds } from "./agent-tool-calls.js";
import { applyTransaction, encodeTransaction } from "./agent-transactions.js";
import { WrappedRuns } from "./agent-wrapped-runs.js";
import type { QcommitClient } from "./client.js";
import { fitsInCommit } from "./commit-limits.js";
import { retryOnConflict, runExclusive } from "./concurrency.js";
import { HistoryChangedError, InvalidArgumentError, NotFoundError, VersionConflictError } from "./errors.js";
import { ItemCache } from "./item-cache.js";
import { type Schema, validateOptions } from "./options.js";
import type { CommitOptions, Message, WriteOptions } from "./types.js";
import {
  validateClient,
  validateInteger,
  validateLimit,
  validateObject,
  validateSessionId,
  validateString,
} from "./validation.js";
import { WriterFence } from "./writer-fence.js";

/** The options of `replaceItems`. */
export type ReplaceOptions = Pick<WriteOptions, "expectedVersion">;

/** The options of {@link QcommitSession}. */
export interface QcommitSessionOptions {
  /** The result of `getResumeToken` for the paused run that this object resumes. */
  resumeToken?: string;
}

const resumeAdvice = "resume a paused run with the option resumeToken from getResumeToken";
const replaceSchema: Schema<ReplaceOptions> = { expectedVersion: validateInteger };
const sessionSchema: Schema<QcommitSessionOptions> = { resumeToken: validateString };

interface RunnerCall {
  /** Undefined after the call, because a timer that an override has started inherits its asynchronous context. */
  session: QcommitSession | undefined;
  view: RunView | undefined;
  isRead: boolean;
  /** The last history that a read has returned. */
  history?: History;
}

/** Passes a run's view through `getItems` and `addItems`, which a subclass can override with any parameters. */
const runnerCalls = new AsyncLocalStorage<RunnerCall>();

async function runInCall<Result>(call: RunnerCall, operation: () => Promise<Result>): Promise<Result> {
  try {
    return await runnerCalls.run(call, operation);
  } finally {
    call.session = undefined;
  }
}

/** A `Session` of the OpenAI Agents SDK. Each item is one JSON message, and each change is atomic. */
export class QcommitSession
  implements
    SessionHistoryRewriteAwareSession,
    SessionHistoryTransactionAwareSession,
    OpenAIResponsesCompactionOwnershipAwareSession
{
  /** Makes the runner pass its `RunContext`, which relates a compaction to the read of the same run. */
  readonly acceptsRunContext = true;
  readonly #fence: WriterFence;
  readonly #sessionId: string;
  readonly #itemCache = new ItemCache();
  readonly #store: HistoryStore;
  readonly #runs: OpenRuns;
  readonly #wrappedRuns = new WrappedRuns();
  /** The TTL and metadata of the session that `clearSession` has deleted, until the next append. */
  #deletedSettings: CommitOptions | undefined;
  /** The control messages for the summary of the history that a wrapped run has cleared, until the next append. */
  #continuation: string[] | undefined;

  constructor(client: QcommitClient, sessionId: string, options: QcommitSessionOptions = {}) {
    validateClient(client);
    validateSessionId(sessionId);
    validateOptions(options, sessionSchema);
    this.#fence = new WriterFence(client);
    this.#sessionId = sessionId;
    this.#store = new HistoryStore(this.#fence, sessionId);
    this.#runs = new OpenRuns(client, sessionId, options.resumeToken);
  }

  getSessionId(): Promise<string> {
    return Promise.resolve(this.#sessionId);
  }

  /**
   * Makes this object the session's writer, and returns the epoch. Once another writer has been acquired, its changes
   * fail with `WriterFencedError`. An object acquires only once.
   */
  acquireWriter(): Promise<number> {
    return this.#runInOrder(() => this.#fence.acquireEpoch(this.#sessionId));
  }

  /** Returns the last `limit` items, or all, oldest first. It skips a message that is not a JSON object. */
  getItems(limit?: number, runContext?: RunContext): Promise<AgentInputItem[]>;
  async getItems(limit = Infinity, runContext?: RunContext): Promise<AgentInputItem[]> {
    validateLimit("limit", limit);
    if (limit <= 0) return [];
    const call = runnerCalls.getStore();
    return this.#runInOrder(async () => {
      for (let lastCount = limit; ; lastCount *= 2) {
        const history = await this.#store.readHistory(lastCount === Infinity ? undefined : lastCount);
        const isWholeSession = history.nextIndex - history.firstIndex < lastCount;
        if (history.hasMissingParts && !isWholeSession) continue;
        const items = this.#decodeHistory(history);
        if (items.length < limit && !isWholeSession) continue;
        if (call?.session === this && call.isRead) {
          call.view ??= RunView.fromHistory(history);
          call.history = history;
        }
        this.#wrappedRuns.recordRead(call?.session === this || runContext ? undefined : RunView.fromHistory(history));
        return items.slice(-limit);
      }
    });
  }

  /** Returns all items, and the `expectedVersion` for `replaceItems`. */
  async getItemsWithVersion(): Promise<{ items: AgentInputItem[]; version: number }> {
    const history = await this.#runInOrder(() => this.#store.readHistory());
    return { items: this.#decodeHistory(history), version: history.version };
  }

  /** The runner calls this for the read that starts a run, and passes `ownership` with the appends of that run. */
  async getItemsWithCompactionOwnership(
    runContext?: RunContext,
  ): Promise<{ items: AgentInputItem[]; ownership: object }> {
    const call: RunnerCall = { session: this, view: undefined, isRead: true };
    const items = await runInCall(call, () => this.getItems(undefined, runContext));
    if (call.history) call.view?.restrictToItems(call.history, items);
    if (runContext && call.view) this.#runs.addView(runContext, call.view);
    return { items, ownership: call.view ?? {} };
  }

  addItems(items: AgentInputItem[], runContext?: RunContext): Promise<void>;
  async addItems(items: AgentInputItem[]): Promise<void> {
    const messages = encodeItems(items);
    if (messages.length === 0) return;
    const view = this.#findCallerView() ?? this.#wrappedRuns.findAppendView(items);
    const hasSummary = items.some(isCompaction);
    const isResumed = view && this.#wrappedRuns.hasView(view) && findOrphanResultIds(items, []).length > 0;
    items = [...items];
    await this.#runWrite(view, async () => {
      if (isResumed && !this.#continuation && lacksAnsweredCall(await this.#readForWrite(view), items)) {
        throw this.#createError("lacks the tool call that the resumed run answers, so its items were not stored");
      }
      // OpenAIResponsesCompactionSession compacts by clearSession and addItems.
      if (hasSummary && this.#deletedSettings) await this.#fence.commit(this.#sessionId, [], this.#deletedSettings);
      this.#deletedSettings = undefined;
      if (view && hasSummary) {
        const history = await this.#readForWrite(view);
        const foreignMessages = view.findForeignMessages(history) ?? [];
        await this.#updateHistory(
          history,
          [...placeAfterSummary([...history.messages, ...messages], foreignMessages), ...(this.#continuation ?? [])],
          view,
        );
      } else {
        const position = await this.#store.writeMessages(messages, { kind: "append", expectedVersion: view?.version });
        view?.recordPosition(position);
      }
      this.#continuation = undefined;
    });
  }

  /** Appends the items of a run. It throws `HistoryChangedError` if the conversation that the run has read is gone. */
  async addItemsWithCompactionOwnership(
    items: AgentInputItem[],
    ownership: object | null,
    runContext?: RunContext,
  ): Promise<void> {
    let view = ownership instanceof RunView ? ownership : runContext && this.#runs.findResumedView(runContext);
    if (!view && runContext && ownership === null) view = await this.#getUnidentifiedView(runContext, items);
    await runInCall({ session: this, view, isRead: false }, () => this.addItems(items, runContext));
    if (runContext && view) this.#runs.recordItems(runContext, view, items);
  }

  /** The session never starts a compaction. The runner passes receipts only to a session that has this method. */
  runCompaction(): Promise<OpenAIResponsesCompactionResult | null> {
    return Promise.resolve(null);
  }

  /**
   * Returns the `resumeToken` of the paused run whose `result.runContext` is `runContext`, or undefined if its runs
   * have ended. The token describes which items the run has received, and contains none of them.
   */
  getResumeToken(runContext: RunContext): string | undefined {
    validateObject("runContext", runContext);
    const tokens = this.#runs.listTokens(runContext);
    if (tokens.length <= 1) return tokens[0];
    throw new InvalidArgumentError(
      `runContext has ${tokens.length} unfinished runs; expected 1, so pass a new RunContext to each run`,
    );
  }

  /**
   * Removes and returns the last item. Concurrent callers get different items. A later message that is not a JSON
   * object stays in the session.
   */
  popItem(runContext?: RunContext): Promise<AgentInputItem | undefined> {
    const view = this.#findRemovalView(runContext);
    return this.#runUpdate(async () => {
      let history = await (view ? this.#readForWrite(view) : this.#store.readHistory(1));
      this.#checkRemoval(view);
      if (!view && !history.messages.some(decodeItem)) history = await this.#store.readHistory();
      const offset = history.messages.findLastIndex(decodeItem);
      const message = history.messages[offset];
      if (!message) return undefined;
      await this.#updateHistory(history, history.messages.toSpliced(offset, 1), view);
      return decodeItem(message);
    });
  }

  /**
   * Deletes the session. Only the run that has deleted it can create it again. A writer removes only the items,
   * because a delete would end its epoch.
   */
  async clearSession(runContext?: RunContext): Promise<void> {
    const view = this.#findRemovalView(runContext);
    const removeItems = async () => {
      const history = view && this.#wrappedRuns.hasView(view) ? await this.#readForWrite(view) : undefined;
      this.#checkRemoval(view);
      this.#continuation = history && encodeContinuation(history);
      const expectedVersion = view?.version;
      let position: Partial<Position> = { version: 0, firstIndex: 0, nextIndex: 0 };
      if (!this.#fence.hasEpoch(this.#sessionId)) await this.#deleteSession(expectedVersion);
      else position = await this.#store.writeMessages([], { kind: "replace", expectedVersion });
      view?.recordRemoval(position);
    };
    await this.#runWrite(view, removeItems).catch((error: unknown) => {
      if (error instanceof HistoryChangedError) {
        this.#continuation = undefined;
        this.#wrappedRuns.recordRefusedClear(view);
      }
      throw error;
    });
  }

  /** Replaces the whole history. A reader sees either the previous items or `items`. */
  async replaceItems(items: AgentInputItem[], options: ReplaceOptions = {}): Promise<void> {
    validateOptions(options, replaceSchema);
    const [messages, { expectedVersion }] = [encodeItems(items), options];
    const view = this.#findRemovalView();
    const replaceMessages = async () => {
      const mode = { kind: "replace", expectedVersion: expectedVersion ?? view?.version } as const;
      if (view && view.version !== mode.expectedVersion) await this.#readForWrite(view);
      const position = await this.#store.writeMessages(messages, mode);
      view?.recordRemoval(position);
    };
    await (expectedVersion === undefined ? this.#runWrite(view, replaceMessages) : this.#runInOrder(replaceMessages));
  }

  /**
   * Replaces the items that the run of `runContext` has read or added with `items`, which summarize them. The items
   * that others have added since follow the compaction item. It throws `HistoryChangedError` and changes nothing if
   * items have been removed since the run's read, or if the request does not identify one run.
   */
  async replaceHistoryWithCompaction(items: AgentInputItem[], runContext?: RunContext): Promise<void> {
    const replacement = encodeItems(items);
    items = [...items];
    await this.#runUpdate(async () => {
      const history = await this.#store.readHistory();
      const { view, foreignMessages } = this.#checkCompaction(history, runContext);
      const unreadMessages = view.findUnreadMessages(history);
      const otherMessages = history.messages.filter((message) => !decodeItem(message));
      const newMessages = placeAfterSummary(replacement, foreignMessages);
      const messages = [...unreadMessages, ...otherMessages, ...markOrigin(history), ...newMessages];
      const position = await this.#store.writeMessages(messages, { kind: "replace", expectedVersion: view.version });
      view.recordCompaction(position, unreadMessages.length, fitsInCommit(messages));
      if (runContext) this.#runs.recordItems(runContext, view, items, "compaction");
    });
  }

  /** Rewrites the history from the first changed item on, without losing a concurrent append. */
  async applyHistoryMutations(args: SessionHistoryRewriteArgs): Promise<void> {
    validateObject("args", args);
    // The copy lets the caller reuse args while the call is queued. It also refuses a replacement that cannot be stored.
    const encodedMutations = encodeItems(args.mutations, "mutations");
    const mutations = encodedMutations.map(
      (json) => decodeItem(Buffer.from(json)) as unknown as SessionHistoryMutation,
    );
    await this.#updateMessages(({ messages }) => mutateMessages(messages, mutations), this.#findRemovalView());
  }

  /** Applies a transaction once for its `operationId`, which the session stores until it is cleared or replaced. */
  async applyHistoryTransaction(args: SessionHistoryTransactionArgs, runContext?: RunContext): Promise<void> {
    const transaction = encodeTransaction(args);
    const items = transaction.replacement.flatMap((json) => decodeItem(Buffer.from(json)) ?? []);
    let view = this.#findCallerView(runContext);
    if (!view && runContext) view = await this.#getUnidentifiedView(runContext, items);
    await this.#updateMessages((history) => {
      const messages = applyTransaction(history.messages, transaction);
      if (!view || messages === history.messages) return messages;
      const originMessages = transaction.expectedSuffix.length > 0 ? markOrigin(history) : [];
      if (!items.some(isCompaction)) return [...messages, ...originMessages];
      const { foreignMessages } = this.#checkCompaction(history, runContext);
      return [...placeAfterSummary(messages, foreignMessages), ...markOrigin(history)];
    }, view);
    const kind = transaction.type === "append_items" ? "blocked" : "append";
    if (runContext && view) this.#runs.recordItems(runContext, view, items, kind);
  }

  /** Throws unless the run of `runContext` may store a summary. Returns the items that must follow that summary. */
  #checkCompaction(history: History, runContext: RunContext | undefined): { view: RunView; foreignMessages: Buffer[] } {
    const view = runContext && this.#runs.findView(runContext);
    if (!view || this.#runs.isAmbiguous(runContext, view, history.messages.map(decodeItem))) {
      throw this.#createError(
        "was not compacted, because the request does not identify the items that its run has read. " +
          `Pass a new RunContext to each run, and ${resumeAdvice}. Outside a run, call replaceItems with expectedVersion`,
      );
    }
    if (view.isContinuedBy(history)) {
      view.applyHistory(history);
      const foreignMessages = view.findForeignMessages(history);
      if (foreignMessages) return { view, foreignMessages };
    }
    throw this.#createError("was deleted, truncated or compacted after the read of the compacted history");
  }

  /** Returns the view of a run that has resumed without a token. The session must still have what `items` continue. */
  async #getUnidentifiedView(runContext: RunContext, items: AgentInputItem[]): Promise<RunView> {
    const knownView = this.#runs.unidentifiedViews.get(runContext);
    if (knownView) return knownView;
    const history = await this.#runInOrder(() => this.#store.readHistory());
    const views = this.#runs.listViews(runContext);
    const mayContinue =
      views.length > 0 ? views.some((view) => view.isContinuedBy(history)) : history.messages.some(decodeItem);
    if (!mayContinue || lacksAnsweredCall(history, items)) {
      throw this.#createError(
        `lacks the items that the resumed run continues, so its items were not stored. Unless they were deleted, ${resumeAdvice}`,
      );
    }
    const view = RunView.fromHistory(history);
    this.#runs.unidentifiedViews.set(runContext, view);
    return view;
  }

  async #deleteSession(expectedVersion: number | undefined): Promise<void> {
    const { ttlMs, metadata } = await this.#fence.client.stat(this.#sessionId).catch((error: unknown) => {
      if (error instanceof NotFoundError) return { ttlMs: undefined, metadata: undefined };
      throw error;
    });
    this.#deletedSettings = ttlMs || metadata ? { ttlMs, metadata } : undefined;
    await this.#fence.delete(this.#sessionId, { expectedVersion });
  }

  /** An override that trims the history reads it again first, but a wrapper's summary lacks the items of others. */
  #checkRemoval(view: RunView | undefined): void {
    if (!view || view.hasReadAll || !this.#wrappedRuns.hasView(view)) return;
    throw this.#createError("was changed by another caller after the run's read, so the run removed no item");
  }

  #findRemovalView(runContext?: RunContext): RunView | undefined {
    return this.#findCallerView(runContext) ?? this.#wrappedRuns.findRemovalView();
  }

  /** Returns the view of the run that calls, either through an override of `getItems` or `addItems`, or by `runContext`. */
  #findCallerView(runContext?: RunContext): RunView | undefined {
    const call = runnerCalls.getStore();
    return call?.session === this ? call.view : runContext && this.#runs.findView(runContext);
  }

  /** With `view`, `write` is a compare-and-swap on its version. The history is read only after a conflict. */
  #runWrite(view: RunView | undefined, write: () => Promise<void>): Promise<void> {
    if (!view) return this.#runInOrder(write);
    let attemptCount = 0;
    return this.#runUpdate(async () => {
      if (attemptCount++ > 0) await this.#readForWrite(view);
      await write();
    });
  }

  #updateMessages(update: (history: History) => Message[], view?: RunView): Promise<void> {
    return this.#runUpdate(async () => {
      const history = await this.#readForWrite(view);
      await this.#updateHistory(history, update(history), view);
    });
  }

  async #updateHistory(history: History, messages: Message[], view: RunView | undefined): Promise<void> {
    const position = await this.#store.updateHistory(history, messages);
    if (history.messages.every((message, index) => message === messages[index])) view?.recordPosition(position);
    else view?.recordRemoval(position, history);
  }

  async #readForWrite(view: RunView | undefined): Promise<History> {
    const history = await this.#store.readHistory();
    if (view && !view.isContinuedBy(history)) {
      const change = history.version === 0 ? "deleted" : "deleted or truncated";
      throw this.#createError(`was ${change} after the run's read, so the run's items were not stored`);
    }
    view?.applyHistory(history);
    return history;
  }

  #runInOrder<Result>(operation: () => Promise<Result>): Promise<Result> {
    return runExclusive(this.#fence.client, this.#sessionId, operation);
  }

  #runUpdate<Result>(update: () => Promise<Result>): Promise<Result> {
    return this.#runInOrder(() => retryOnConflict(update, [VersionConflictError]));
  }

  #createError(reason: string): HistoryChangedError {
    return new HistoryChangedError(`session ${JSON.stringify(this.#sessionId)} ${reason}`);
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
function mutateMessages(messages: Buffer[], mutations: SessionHistoryMutation[]): Message[] {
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
  return applySessionHistoryMutations(items, mutations).flatMap<Message>(
    (item) => originals.get(JSON.stringify(item))?.shift() ?? encodeItems([item]),
  );
}
