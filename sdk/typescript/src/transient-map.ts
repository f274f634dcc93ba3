/** The number of insertions between two copies, beyond four for each entry. */
const minCopyInterval = 256;

/**
 * A map for short-lived entries. V8 links each replaced hash table of a Map to its successor, so one table
 * in the old generation makes all later tables and their deleted values survive the minor collections.
 * A periodic copy ends that chain.
 */
export class TransientMap<Key, Value> {
  #entries = new Map<Key, Value>();
  #insertionCount = 0;

  get size(): number {
    return this.#entries.size;
  }

  get(key: Key): Value | undefined {
    return this.#entries.get(key);
  }

  /** Must not be called during an iteration. */
  set(key: Key, value: Value): void {
    if (++this.#insertionCount > minCopyInterval + 4 * this.#entries.size) {
      this.#entries = new Map(this.#entries);
      this.#insertionCount = 0;
    }
    this.#entries.set(key, value);
  }

  delete(key: Key): void {
    this.#entries.delete(key);
  }

  [Symbol.iterator](): Iterator<[Key, Value]> {
    return this.#entries.entries();
  }
}
