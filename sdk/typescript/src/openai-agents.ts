import {
  type AgentInputItem,
  applySessionHistoryMutations,
  type SessionHistoryRewriteArgs,
  type SessionHistoryRewriteAwareSession,
} from "@openai/agents";
import { decodeItem, encodeItems } from "./agent-items.js";
import type { QcommitClient } from "./client.js";
import { retryOnConflict, runExclusive } from "./concurrency.js";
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

/** A `Session` of the OpenAI Agents SDK. Each item is one JSON message, and each change is one atomic commit. */
export class QcommitSession implements SessionHistoryRewriteAwareSession {
  readonly #client: QcommitClient;
  readonly #sessionId: string;
  readonly #itemCache = new ItemCache();

  constructor(client: QcommitClient, sessionId: string) {
    validateClient(client);
    validateSessionId(sessionId);
    this.#client = client;
    this.#sessionId = sessionId;
  }

  getSessionId(): Promise<string> {
    return Promise.resolve(this.#sessionId);
  }

  /** Returns the last `limit` items, or all, oldest first. It skips a message that is not a JSON object. */
  async getItems(limit = Infinity): Promise<AgentInputItem[]> {
    validateLimit("limit", limit);
    if (limit <= 0) return [];
    for (let lastCount = limit; ; lastCount *= 2) {
      const { items, messageCount } = await this.#readItems(lastCount === Infinity ? undefined : lastCount);
      if (items.length >= limit || messageCount < lastCount) return items.slice(-limit);
    }
  }

  /** Returns all items, and the `expectedVersion` for `replaceItems`. */
  async getItemsWithVersion(): Promise<{ items: AgentInputItem[]; version: number }> {
    const { items, version } = await this.#readItems(undefined);
    return { items, version };
  }

  async addItems(items: AgentInputItem[]): Promise<void> {
    const messages = encodeItems(items);
    if (messages.length > 0) await this.#runWrite(() => this.#client.commit(this.#sessionId, messages));
  }

  /**
   * Removes the last message and returns its item, or undefined if it is not a JSON object. Concurrent
   * callers get different items.
   */
  popItem(): Promise<AgentInputItem | undefined> {
    return this.#runUpdate(async () => {
      const { items, messageCount, firstIndex, version } = await this.#readItems(1);
      if (messageCount === 0) return undefined;
      await this.#client.commit(this.#sessionId, [], { truncateFrom: firstIndex, expectedVersion: version });
      return items[0];
    });
  }

  async clearSession(): Promise<void> {
    await this.#runWrite(() => this.#client.delete(this.#sessionId));
  }

  /** Replaces the whole history. A reader sees either the previous items or `items`. */
  async replaceItems(items: AgentInputItem[], options: ReplaceOptions = {}): Promise<void> {
    validateOptions(options, replaceSchema);
    const messages = encodeItems(items);
    await this.#runWrite(() => this.#client.commit(this.#sessionId, messages, { ...options, truncateFrom: 0 }));
  }

  replaceHistoryWithCompaction(items: AgentInputItem[]): Promise<void> {
    return this.replaceItems(items);
  }

  /** Rewrites the history from the first changed item on, without losing a concurrent append. */
  async applyHistoryMutations(args: SessionHistoryRewriteArgs): Promise<void> {
    validateObject("args", args);
    validateArray("mutations", args.mutations);
    await this.#runUpdate(async () => {
      const { messages, firstIndex, version } = await this.#client.readAll(this.#sessionId);
      const mutated = mutateMessages(messages, args);
      const changedIndex = messages.findIndex((message, index) => message !== mutated[index]);
      const keptCount = changedIndex < 0 ? messages.length : changedIndex;
      if (changedIndex < 0 && mutated.length === keptCount) return;
      const options = { truncateFrom: firstIndex + keptCount, expectedVersion: version };
      await this.#client.commit(this.#sessionId, mutated.slice(keptCount), options);
    });
  }

  #runWrite<Result>(write: () => Promise<Result>): Promise<Result> {
    return runExclusive(this.#client, this.#sessionId, write);
  }

  #runUpdate<Result>(update: () => Promise<Result>): Promise<Result> {
    return this.#runWrite(() => retryOnConflict(update));
  }

  async #readItems(lastCount: number | undefined) {
    const readPages = () => this.#client.readAll(this.#sessionId, { lastCount });
    const page = await retryOnConflict(readPages);
    const { messages, firstIndex, version } = page;
    const decoded = this.#itemCache.decodePage(page);
    const items = decoded.filter((item) => item !== undefined);
    if (items.length < messages.length) {
      process.emitWarning(
        `session ${JSON.stringify(this.#sessionId)}: skipped ${messages.length - items.length} messages that are ` +
          `not JSON objects, the first at index ${firstIndex + decoded.indexOf(undefined)}`,
        "QcommitWarning",
      );
    }
    return { items, messageCount: messages.length, firstIndex, version };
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
