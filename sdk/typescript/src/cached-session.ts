// A session whose records an adapter keeps in memory. A read fetches only the new messages, and every write is a
// compare-and-swap on the cached version, so a stale cache costs a retry and never a wrong result.
//
// A write that exceeds one commit is enclosed in a begin and an end marker. Readers ignore the messages after an
// unmatched begin marker, and the next writer truncates them. A record that exceeds one commit is divided into parts.
import { LRUCache } from "lru-cache";
import type { QcommitClient } from "./client.js";
import { fitsInCommit, splitCommits } from "./commit-limits.js";
import { retryOnConflict, runExclusive } from "./concurrency.js";
import { HistoryChangedError } from "./errors.js";
import { DividedRecord, RecordAssembler } from "./record-parts.js";
import type { CommitOptions } from "./types.js";

const beginMarker = '{"formatVersion":2,"kind":"begin"}';
const endMarker = '{"formatVersion":2,"kind":"end"}';
const defaultCacheSize = 64 << 20;
const emptySessionSize = 2048;

function encodeRecord(record: object): string[] {
  const json = JSON.stringify(record);
  if (fitsInCommit([json])) return [json];
  const divided = new DividedRecord(json);
  const parts = divided.createParts();
  return [...parts, JSON.stringify(divided.reference)];
}

/** Returns undefined for invalid JSON. */
export function parseJson(text: string): unknown {
  try {
    return JSON.parse(text);
  } catch {
    return undefined;
  }
}

/** The result of applying a session's records in order. */
export interface SessionState {
  /** Returns false if the `formatVersion` or `kind` of `record` is unknown. */
  applyRecord(record: object): boolean;
}

/** Subclasses call the protected methods only from `refreshState`, `prepareWrite` or a `runWrite` operation. */
export abstract class CachedSession<State extends SessionState, Change> {
  /** The total length of the applied messages. */
  size = 0;
  protected state = this.createState();
  protected version = 0;
  /** The index after the last complete write. */
  protected nextIndex = 0;
  /** Undefined before the first read. */
  #rewriteVersion: number | undefined;
  #hasIncompleteWrite = false;
  #assembler = new RecordAssembler();
  #queuedRead: Promise<State> | undefined;
  #queuedBatch: { changes: Change[]; completion: Promise<void> } | undefined;

  constructor(
    protected readonly client: QcommitClient,
    protected readonly sessionId: string,
  ) {}

  protected abstract createState(): State;

  /** Returns the records that apply `changes` to `state`, which it must not modify. */
  protected abstract encodeChanges(changes: Change[]): object[] | Promise<object[]>;

  /** Returns a state with every write that was acknowledged before the call. Later appends modify it. */
  readState(): Promise<State> {
    this.#queuedRead ??= this.#enqueueOperation(async () => {
      this.#queuedRead = undefined;
      await retryOnConflict(() => this.refreshState());
      return this.state;
    });
    return this.#queuedRead;
  }

  /** Applies `change` atomically and in call order. Concurrent calls share one compare-and-swap. */
  appendChange(change: Change): Promise<void> {
    if (!this.#queuedBatch) {
      const changes: Change[] = [];
      const completion = this.runWrite(async () => {
        closeBatch();
        await this.#appendRecords(await this.encodeChanges(changes));
      }, this.prepareAppendRetry?.bind(this));
      const closeBatch = () => {
        if (this.#queuedBatch?.changes === changes) this.#queuedBatch = undefined;
      };
      this.#queuedBatch = { changes, completion: completion.finally(closeBatch) };
    }
    this.#queuedBatch.changes.push(change);
    return this.#queuedBatch.completion;
  }

  deleteSession(): Promise<void> {
    this.#queuedBatch = undefined;
    return this.#enqueueOperation(() => this.deleteStoredData());
  }

  protected async deleteStoredData(): Promise<void> {
    this.resetState();
    await this.client.delete(this.sessionId);
  }

  /** Runs `operation` after the earlier ones, and repeats it on a refreshed state after a conflict. */
  protected runWrite(
    operation: () => Promise<void>,
    prepareRetry?: (conflictCount: number) => Promise<void>,
  ): Promise<void> {
    let attemptCount = 0;
    this.#queuedBatch = undefined;
    return this.#enqueueOperation(() =>
      retryOnConflict(async () => {
        if (attemptCount > 0) await prepareRetry?.(attemptCount);
        if (attemptCount++ > 0 || this.#rewriteVersion === undefined) await this.refreshState();
        await this.prepareWrite?.();
        await operation();
      }),
    );
  }

  protected prepareAppendRetry?(conflictCount: number): Promise<void>;

  protected prepareWrite?(): Promise<void>;

  protected resetState(): void {
    this.state = this.createState();
    this.#assembler = new RecordAssembler();
    this.size = 0;
    this.nextIndex = 0;
    this.#rewriteVersion = undefined;
  }

  protected async refreshState(): Promise<void> {
    let page = await this.client.readAll(this.sessionId, { fromIndex: this.nextIndex });
    const continuesState = page.rewriteVersion === this.#rewriteVersion && page.version >= this.version;
    if (this.nextIndex > 0 && !continuesState) {
      this.resetState();
      page = await this.client.readAll(this.sessionId);
    }
    const messages = page.messages.map(String);
    const beginOffset = messages.lastIndexOf(beginMarker);
    this.#hasIncompleteWrite = beginOffset > messages.lastIndexOf(endMarker);
    if (this.#hasIncompleteWrite) messages.length = beginOffset;
    this.#applyMessages(messages, page.firstIndex);
    this.version = page.version;
    this.#rewriteVersion = page.rewriteVersion;
  }

  /**
   * Stores the parts of `records` that the session lacks, so that a write needs only their small references. The parts
   * need no compare-and-swap, which a write of several commits would always lose against another active writer.
   */
  protected async storeParts(records: DividedRecord[]): Promise<void> {
    const isMissing = (record: DividedRecord) => !this.#assembler.hasParts(record);
    if (!records.some(isMissing)) return;
    if (this.#hasIncompleteWrite) await this.#commitMessages([]);
    const messages = records.filter(isMissing).flatMap((record) => record.createParts());
    for (const commit of splitCommits(messages)) await this.client.commit(this.sessionId, commit);
    await this.refreshState();
    if (!records.some(isMissing)) return;
    throw new HistoryChangedError(`session ${JSON.stringify(this.sessionId)} was truncated during a write in parts`);
  }

  /** Creates the session without records, so that its deletion fails the next compare-and-swap. */
  protected async reserveSession(): Promise<void> {
    await this.#commitMessages([beginMarker]);
    this.#hasIncompleteWrite = true;
  }

  /** Deletes the reserved session, unless another writer has changed it. */
  protected async cancelReservation(): Promise<void> {
    await this.client.delete(this.sessionId, { expectedVersion: this.version });
    await this.refreshState();
  }

  /** Replaces all records atomically. */
  protected async replaceRecords(records: object[]): Promise<void> {
    const messages = records.flatMap(encodeRecord);
    if (splitCommits(messages).length === 1) {
      await this.#commitMessages(messages, { truncateFrom: 0 });
    } else {
      // The truncation of the padding message changes rewriteVersion, which a trim alone would not.
      await this.#commitInParts([beginMarker, ...messages, "{}"]);
      const trimBefore = this.nextIndex + 1;
      this.resetState();
      await this.#commitMessages([], { truncateFrom: trimBefore + messages.length, trimBefore });
    }
    this.resetState();
    await this.refreshState();
  }

  /** Never starts `operation` synchronously. */
  #enqueueOperation<Result>(operation: () => Promise<Result>): Promise<Result> {
    return runExclusive(this.client, this.sessionId, () => Promise.resolve().then(operation));
  }

  async #appendRecords(records: object[]): Promise<void> {
    if (records.length === 0) return;
    let messages = records.flatMap(encodeRecord);
    if (splitCommits(messages).length > 1) messages = [beginMarker, ...messages, endMarker];
    await this.#commitInParts(messages);
    this.#applyMessages(messages, this.nextIndex);
  }

  async #commitInParts(messages: string[]): Promise<void> {
    for (const [index, commit] of splitCommits(messages).entries()) {
      await this.#commitMessages(commit).catch((error: unknown) => {
        this.#hasIncompleteWrite ||= index > 0;
        throw error;
      });
    }
  }

  async #commitMessages(messages: string[], options: CommitOptions = {}): Promise<void> {
    const result = await this.client.commit(this.sessionId, messages, {
      expectedVersion: this.version,
      truncateFrom: this.#hasIncompleteWrite ? this.nextIndex : undefined,
      ...options,
    });
    if (this.version === 0) this.#rewriteVersion = result.version;
    this.version = result.version;
    this.#hasIncompleteWrite = false;
  }

  #applyMessages(messages: string[], firstIndex: number): void {
    for (const [offset, message] of messages.entries()) {
      if (message === beginMarker || message === endMarker) continue;
      const record = this.#assembler.addRecord(parseJson(message) ?? {});
      if (!record || this.state.applyRecord(record)) continue;
      this.resetState();
      throw new Error(
        `message ${firstIndex + offset} of session ${JSON.stringify(this.sessionId)} has formatVersion ` +
          `${record.formatVersion} and kind ${record.kind}; a newer SDK or another application wrote it`,
      );
    }
    this.size += messages.reduce((sum, message) => sum + message.length, 0);
    this.nextIndex = firstIndex + messages.length;
  }
}

/** Keeps the recently used sessions, up to a total `size` of `maxSize`. */
export class SessionCache<Session extends { size: number }> {
  readonly #sessions: LRUCache<string, { session: Session }>;

  constructor(
    private readonly createSession: (key: string) => Session,
    maxSize = defaultCacheSize,
  ) {
    // An oversized session stays cached, because each of its writes would otherwise read it whole.
    const maxEntrySize = Math.ceil(maxSize / 2);
    this.#sessions = new LRUCache({
      maxSize,
      sizeCalculation: ({ session }) => Math.min(emptySessionSize + session.size, maxEntrySize),
    });
  }

  async useSession<Result>(key: string, operation: (session: Session) => Promise<Result>): Promise<Result> {
    const session = this.#sessions.get(key)?.session ?? this.createSession(key);
    this.#sessions.set(key, { session });
    try {
      return await operation(session);
    } finally {
      // LRUCache recalculates a size only for a new value.
      this.#sessions.set(key, { session });
    }
  }
}
