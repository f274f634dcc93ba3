import {
  type AgentInputItem,
  applySessionHistoryMutations,
  type SessionHistoryRewriteArgs,
  type SessionHistoryRewriteAwareSession,
  type SessionHistoryTransactionArgs,
  type SessionHistoryTransactionAwareSession,
} from "@openai/agents";
import { type History, HistoryStore, isControl } from "./agent-history.js";
import { decodeItem, encodeItems } from "./agent-items.js";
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
  readonly #client: QcommitClient;
  readonly #sessionId: string;
  readonly #itemCache = new ItemCache();
  readonly #store: HistoryStore;
  /** The last item of the last read, unless this object has since rewritten the history. */
  #lastReadMessage: Buffer | undefined;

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
  async getItems(limit = Infinity): Promise<AgentInputItem[]> {
    validateLimit("limit", limit);
    if (limit <= 0) return [];
    for (let lastCount = limit; ; lastCount *= 2) {
      const history = await this.#store.readHistory(lastCount === Infinity ? undefined : lastCount);
      const isWholeSession = history.nextIndex - history.firstIndex < lastCount;
      if (history.hasMissingParts && !isWholeSession) continue;
      const items = this.#decodeHistory(history);
      if (items.length >= limit || isWholeSession) return items.slice(-limit);
    }
  }

  /** Returns all items, and the `expectedVersion` for `replaceItems`. */
  async getItemsWithVersion(): Promise<{ items: AgentInputItem[]; version: number }> {
    const history = await this.#store.readHistory();
    return { items: this.#decodeHistory(history), version: history.version };
  }

  async addItems(items: AgentInputItem[]): Promise<void> {
    const messages = encodeItems(items);
    if (messages.length > 0) await this.#runWrite(() => this.#store.writeMessages(messages, { kind: "append" }));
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
    this.#lastReadMessage = undefined;
  }

  /**
   * Like `replaceItems`. As `items` summarize the history that was read, it throws `HistoryChangedError` if the last
   * item of that history has been removed, as by a deletion during the run.
   */
  async replaceHistoryWithCompaction(items: AgentInputItem[]): Promise<void> {
    const messages = encodeItems(items);
    const isReplaced = await this.#runWrite(() => retryOnConflict(() => this.#replaceReadHistory(messages)));
    if (isReplaced) return;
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
  async applyHistoryTransaction(args: SessionHistoryTransactionArgs): Promise<void> {
    const transaction = encodeTransaction(args);
    await this.#updateMessages((messages) => applyTransaction(messages, transaction));
  }

  async #replaceReadHistory(replacement: Message[]): Promise<boolean> {
    const { messages, version } = await this.#store.readHistory();
    const lastReadMessage = this.#lastReadMessage;
    if (lastReadMessage && !messages.some((message) => message.equals(lastReadMessage))) return false;
    const controls = messages.filter(isControl);
    await this.#store.writeMessages([...controls, ...replacement], { kind: "replace", expectedVersion: version });
    this.#lastReadMessage = undefined;
    return true;
  }

  #updateMessages(update: (messages: Buffer[]) => Message[]): Promise<void> {
    return this.#runUpdate(async () => {
      const history = await this.#store.readHistory();
      await this.#store.updateHistory(history, update(history.messages));
    });
  }

  #runWrite<Result>(write: () => Promise<Result>): Promise<Result> {
    return runExclusive(this.#client, this.#sessionId, write);
  }

  #runUpdate<Result>(update: () => Promise<Result>): Promise<Result> {
    return this.#runWrite(async () => {
      const result = await retryOnConflict(update);
      this.#lastReadMessage = undefined;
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
    const lastMessage = messages.findLast((_, index) => decoded[index]);
    // The copy does not keep the whole page in memory.
    this.#lastReadMessage = lastMessage && Buffer.from(lastMessage);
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
