// What a compaction of the OpenAI Agents SDK summarizes, and so may replace.
import { type History, isControl } from "./agent-history.js";
import type { Message } from "./types.js";

/** The messages that others have added to a source, or undefined if the history lacks a message of the source. */
export type Comparison = Buffer[] | "unknown" | undefined;

/** Returns the result that is safe for each of several sources: it keeps the messages that any of them lacks. */
export function combineComparisons(history: History, comparisons: Comparison[]): Comparison {
  if (comparisons.includes(undefined)) return undefined;
  if (comparisons.length === 0 || comparisons.includes("unknown")) return "unknown";
  const concurrentMessages = new Set(comparisons.flat());
  return history.messages.filter((message) => concurrentMessages.has(message));
}

export interface SourceStart {
  firstIndex: number;
  index: number;
  rewriteVersion: number;
}

/** The messages that one caller has read or written. */
export class CompactionSource {
  readonly #readMessages: Message[];

  /** With a `start`, the earlier messages belong to the source too, and are identified by their position. */
  constructor(
    private messages: Message[],
    readonly start?: SourceStart,
  ) {
    this.#readMessages = messages;
  }

  /** Returns a source for the session up to the end of `history`, which keeps only the last item in memory. */
  static fromLastItem({ messages, indexes, rewriteVersion }: History): CompactionSource {
    const index = indexes[messages.findLastIndex((message) => !isControl(message))];
    const copies = messages.filter((_, offset) => indexes[offset] === index).map((message) => Buffer.from(message));
    return new CompactionSource(
      copies,
      index === undefined ? undefined : { firstIndex: indexes[0] ?? index, index, rewriteVersion },
    );
  }

  /** Records that the caller has replaced the messages `before` with `after`. */
  recordWrite(before: Message[], after: Message[]): void {
    this.messages = subtractMessages(this.messages, subtractMessages(before, after)).concat(
      subtractMessages(after, before),
    );
  }

  /** Returns the unchanged prefix of the read, and the other items. Both omit control messages. */
  splitItems(): { readItems: Message[]; addedItems: Message[] } {
    const changedIndex = this.messages.findIndex((message, index) => message !== this.#readMessages[index]);
    const readCount = changedIndex < 0 ? this.messages.length : changedIndex;
    const isItem = (message: Message) => !isControl(Buffer.from(message));
    return {
      readItems: this.messages.slice(0, readCount).filter(isItem),
      addedItems: this.messages.slice(readCount).filter(isItem),
    };
  }

  /** Returns the messages that others have added to `history`, or undefined if it lacks a message of this source. */
  findConcurrentMessages({ messages, indexes, rewriteVersion }: History): Buffer[] | undefined {
    const { start } = this;
    // A trim or a replacement in parts changes the indexes, but not rewriteVersion.
    if (start && (rewriteVersion !== start.rewriteVersion || !indexes.includes(start.firstIndex))) return undefined;
    const compared = start ? messages.slice(indexes.indexOf(start.index)) : messages;
    const added = subtractMessages(compared, this.messages);
    const isIntact = compared.length - added.length === this.messages.length;
    return isIntact ? added.filter((message) => !isControl(message)) : undefined;
  }
}

/** Returns the multiset difference, in the order of `messages`. */
function subtractMessages<Element extends Message>(messages: Element[], removed: Message[]): Element[] {
  if (messages.length === 0 || removed.length === 0) return messages;
  const getKey = (message: Message) => Buffer.from(message).toString("latin1");
  return subtractKeys(messages, removed.map(getKey), getKey);
}

/** Removes the first element of `messages` with each of `keys`. */
export function subtractKeys<Element>(
  messages: Element[],
  keys: string[],
  getKey: (message: Element) => string,
): Element[] {
  const counts = new Map<string, number>();
  for (const key of keys) counts.set(key, (counts.get(key) ?? 0) + 1);
  return messages.filter((message) => {
    const key = getKey(message);
    const count = counts.get(key) ?? 0;
    if (count > 0) counts.set(key, count - 1);
    return count === 0;
  });
}
