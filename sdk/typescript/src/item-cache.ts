import type { AgentInputItem } from "@openai/agents";
import { decodeItem } from "./agent-items.js";
import type { Page } from "./types.js";

interface DecodedPage extends Pick<Page, "messages" | "firstIndex"> {
  /** Callers get only copies of these. */
  items: (AgentInputItem | undefined)[];
}

/**
 * Decodes the successive pages of one session. Each turn of a conversation reads the earlier messages again,
 * and copying an item is faster than parsing it. Only equal bytes match, so the cache is never stale.
 */
export class ItemCache {
  /** The garbage collector bounds the memory of idle sessions. */
  #previous: WeakRef<DecodedPage> | undefined;
  #pageCount = 0;

  /** Returns the equivalent of `messages.map(decodeItem)`. */
  decodePage({ messages, firstIndex }: Page): (AgentInputItem | undefined)[] {
    // Many session objects serve only one turn.
    if (this.#pageCount++ === 0) return messages.map(decodeItem);
    const previous: DecodedPage = this.#previous?.deref() ?? { messages: [], items: [], firstIndex };
    const items = messages.map((message, index) => {
      const previousIndex = index + firstIndex - previous.firstIndex;
      return previous.messages[previousIndex]?.equals(message) ? previous.items[previousIndex] : decodeItem(message);
    });
    // A replaced target would survive until a major collection, so the previous one is reused.
    this.#previous = new WeakRef(Object.assign(previous, { messages, items, firstIndex }));
    try {
      return copyValue(items);
    } catch {
      // JSON.parse accepts a nesting depth at which copyValue exceeds the stack.
      return messages.map(decodeItem);
    }
  }
}

/** Unlike `structuredClone`, it shares the strings. */
function copyValue<Value>(value: Value): Value {
  if (typeof value !== "object" || value === null) return value;
  if (Array.isArray(value)) return value.map(copyValue) as Value;
  if (value instanceof Uint8Array) return value.slice() as Value;
  const copy = { ...value };
  for (const key in copy) {
    if (typeof copy[key] === "object") copy[key] = copyValue(copy[key]);
  }
  return copy;
}
