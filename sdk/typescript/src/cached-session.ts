// A session whose records an adapter keeps in memory. A read fetches only the new messages, and every write is a
// compare-and-swap on the cached version, so a stale cache costs a retry and never a wrong result.
//
// A write that exceeds one commit is enclosed in a begin and an end marker. Readers ignore the messages after an
// unmatched begin marker, and the next writer truncates them. A record that exceeds one commit is divided into parts.
import { LRUCache } from "lru-cache";
import type { QcommitClient } from "./client.js";
import { fitsInCommit, splitCommits } from "./commit-limits.js";
import { getQueueTail, retryOnConflict, runExclusive } from "./concurrency.js";
import { HistoryChangedError } from "./errors.js";
import { DividedRecord, RecordAssembler } from "./record-parts.js";
import type { CommitOptions } from "./types.js";
import type { WriterFence } from "./writer-fence.js";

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
  applyRecord(record: object, commitTime?: Date): boolean;
}

/** Subclasses call the protected methods only from `refreshState`, `prepareWrite` or a `runWrite` operation. */
export abstract class CachedSession<State extends SessionState, Change> {
  /** The total length of the applied messages. */
  protected stateSize = 0;
  protected state = this.createState();
  protected version = 0;
  /** The index after the last complete write. */
  protected nextIndex = 0;
  protected hasIncompleteWrite = false;
  protected readonly needsCommitTimes: boolean = false;
  /** Undefined before the first read. */
  #rewriteVersion: number | undefined;
  #assembler = new RecordAssembler();
  /** A read that has not started. Another read shares it only while it is the last operation of the queue. */
  #queuedRead: { result: Promise<State>; tail: object | undefined } | undefined;
  #queuedBatch: { changes: Change[]; completion: Promise<void> } | undefined;
  /** The last operation that this object has queued. */
  #queueTail: object | undefined;
  /** It stays true if workerd ends a request during its operation, which can leave the state half updated. */
  #isOperationRunning = false;

  constructor(
    protected readonly fence: WriterFence,
    protected readonly sessionId: string,
  ) {}

  /** Only for reads. Every write goes through `fence`. */
  protected get client(): QcommitClient {
    return this.fence.client;
  }

  get size(): number {
    return this.stateSize;
  }

  protected abstract createState(): State;

  /** Returns the records that apply `changes` to `state`, which it must not modify. */
  protected abstract encodeChanges(changes: Change[]): object[] | Promise<object[]>;

  /** Returns a state with every acknowledged write, and the client's earlier calls. Later appends modify it. */
  readState(): Promise<State> {
    const queuedRead = this.#queuedRead;
    if (queuedRead && queuedRead.tail === getQueueTail(this.client, this.sessionId)) {
      return queuedRead.result.catch((error: unknown) => {
        // It fails without a start only if workerd has ended its request.
        if (this.#queuedRead !== queuedRead) throw error;
        this.#queuedRead = undefined;
        return this.readState();
      });
    }
    const result = this.runInOrder(async () => {
      this.#queuedRead = undefined;
      await retryOnConflict(() => this.refreshState());
      return this.state;
    });
    this.#queuedRead = { result, tail: this.#queueTail };
    return result;
  }

  /** Applies `change` atomically and in call order. Concurrent calls share one compare-and-swap. */
  appendChange(change: Change): Promise<void> {
    this.#closeOvertakenBatch();
    if (!this.#queuedBatch) {
      const changes: Change[] = [];
      const appendBatch = async () => {
        closeBatch();
        await this.#appendRecords(await this.encodeChanges(changes));
      };
      const completion = this.runInOrder(async () => {
        try {
          await this.#retryWrite(appendBatch, this.prepareAppendRetry?.bind(this));
        } catch (error) {
          closeBatch();
          this.handleAppendFailure?.(changes, error);
          throw error;
        }
        this.handleAppendSuccess?.(changes);
      });
      const closeBatch = () => {
        if (this.#queuedBatch?.changes === changes) this.#queuedBatch = undefined;
      };
      this.#queuedBatch = { changes, completion };
    }
    const batch = this.#queuedBatch;
    batch.changes.push(change);
    return batch.completion.catch((error: unknown) => {
      // As in readState.
      if (this.#queuedBatch !== batch) throw error;
      this.#queuedBatch = undefined;
      return this.appendChange(change);
    });
  }

  /** Only the creation of a session is a compare-and-swap, so that an active writer cannot starve its successor. */
  async acquireWriter(): Promise<number> {
    let epoch = 0;
    await this.runWrite(async () => {
      const creation = this.version === 0 ? { expectedVersion: 0, metadata: this.createMetadata?.() } : {};
      epoch = await this.fence.acquireEpoch(this.sessionId, creation);
    });
    return epoch;
  }

  deleteSession(): Promise<void> {
    return this.runInOrder(() => this.deleteStoredData());
  }

  /** Runs `operation` after the earlier calls, and before the later ones. */
  protected runInOrder<Result>(operation: () => Promise<Result>): Promise<Result> {
    this.#queuedBatch = undefined;
    return this.#enqueueOperation(operation);
  }

  protected async deleteStoredData(): Promise<void> {
    this.resetState();
    await this.fence.delete(this.sessionId);
  }

  /** Runs `operation` after the earlier ones, and repeats it on a refreshed state after a conflict. */
  protected runWrite(operation: () => Promise<void>): Promise<void> {
    return this.runInOrder(() => this.#retryWrite(operation));
  }

  protected prepareAppendRetry?(conflictCount: number): Promise<void>;

  /** One of these two runs after each batch of `appendChange`, before the next operation starts. */
  protected handleAppendSuccess?(changes: Change[]): void;
  protected handleAppendFailure?(changes: Change[], error: unknown): void;

  /** Returns the metadata for a new session. */
  protected createMetadata?(): string;

  protected prepareWrite?(): Promise<void>;

  protected resetState(): void {
    this.state = this.createState();
    this.#assembler = new RecordAssembler();
    this.stateSize = 0;
    this.nextIndex = 0;
    this.#rewriteVersion = undefined;
  }

  protected async refreshState(): Promise<void> {
    const withCommitTimes = this.needsCommitTimes;
    let page = await this.client.readAll(this.sessionId, { fromIndex: this.nextIndex, withCommitTimes });
    const continuesState = page.rewriteVersion === this.#rewriteVersion && page.version >= this.version;
    if (this.nextIndex > 0 && !continuesState) {
      this.resetState();
      page = await this.client.readAll(this.sessionId, { withCommitTimes });
    }
    const messages = page.messages.map(String);
    const beginOffset = messages.lastIndexOf(beginMarker);
    this.hasIncompleteWrite = beginOffset > messages.lastIndexOf(endMarker);
    if (this.hasIncompleteWrite) messages.length = beginOffset;
    this.#applyMessages(messages, page.firstIndex, page.commitTimes ?? []);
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
    if (this.hasIncompleteWrite) await this.#commitMessages([]);
    const messages = records.filter(isMissing).flatMap((record) => record.createParts());
    for (const commit of splitCommits(messages)) await this.fence.commit(this.sessionId, commit);
    await this.refreshState();
    if (!records.some(isMissing)) return;
    throw new HistoryChangedError(`session ${JSON.stringify(this.sessionId)} was truncated during a write in parts`);
  }

  /** Creates the session without records, so that its deletion fails the next compare-and-swap. */
  protected async reserveSession(): Promise<void> {
    await this.#commitMessages([beginMarker]);
    this.hasIncompleteWrite = true;
  }

  /** Deletes the reserved session, unless another writer has changed it. */
  protected async cancelReservation(): Promise<void> {
    await this.fence.delete(this.sessionId, { expectedVersion: this.version });
    await this.refreshState();
  }

  /** Replaces all records atomically, and resets the state. */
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
  }

  #retryWrite(operation: () => Promise<void>, prepareRetry?: (conflictCount: number) => Promise<void>): Promise<void> {
    let attemptCount = 0;
    return retryOnConflict(async () => {
      if (attemptCount > 0) await prepareRetry?.(attemptCount);
      if (attemptCount++ > 0 || this.#rewriteVersion === undefined) await this.refreshState();
      await this.prepareWrite?.();
      await operation();
    });
  }

  /** Other objects share the queue, and a change must not overtake their operations by joining an earlier batch. */
  #closeOvertakenBatch(): void {
    if (this.#queueTail !== getQueueTail(this.client, this.sessionId)) this.#queuedBatch = undefined;
  }

  /** Never starts `operation` synchronously. */
  #enqueueOperation<Result>(operation: () => Promise<Result>): Promise<Result> {
    this.#closeOvertakenBatch();
    const result = runExclusive(this.client, this.sessionId, async () => {
      await Promise.resolve();
      if (this.#isOperationRunning) this.resetState();
      this.#isOperationRunning = true;
      try {
        return await operation();
      } finally {
        this.#isOperationRunning = false;
      }
    });
    this.#queueTail = getQueueTail(this.client, this.sessionId);
    return result;
  }

  async #appendRecords(records: object[]): Promise<void> {
    if (records.length === 0) return;
    let messages = records.flatMap(encodeRecord);
    if (splitCommits(messages).length > 1) messages = [beginMarker, ...messages, endMarker];
    const commitTimes = await this.#commitInParts(messages);
    this.#applyMessages(messages, this.nextIndex, commitTimes);
  }

  /** Returns the commit time of each message. */
  async #commitInParts(messages: string[]): Promise<Date[]> {
    const commitTimes: Date[][] = [];
    let commits = splitCommits(messages);
    // A reader of only the last message takes the last record of a write as proof of its completion.
    if (commits.length > 1 && commits.at(-1)?.length === 1) {
      commits = [...splitCommits(messages.slice(0, -2)), ...splitCommits(messages.slice(-2))];
    }
    for (const [index, commit] of commits.entries()) {
      const commitTime = await this.#commitMessages(commit).catch((error: unknown) => {
        this.hasIncompleteWrite ||= index > 0;
        throw error;
      });
      commitTimes.push(commit.map(() => commitTime));
    }
    return commitTimes.flat();
  }

  async #commitMessages(messages: string[], options: CommitOptions = {}): Promise<Date> {
    const result = await this.fence.commit(this.sessionId, messages, {
      expectedVersion: this.version,
      truncateFrom: this.hasIncompleteWrite ? this.nextIndex : undefined,
      metadata: this.version === 0 ? this.createMetadata?.() : undefined,
      ...options,
    });
    if (this.version === 0) this.#rewriteVersion = result.version;
    this.version = result.version;
    this.hasIncompleteWrite = false;
    return result.commitTime;
  }

  #applyMessages(messages: string[], firstIndex: number, commitTimes: Date[]): void {
    for (const [offset, message] of messages.entries()) {
      if (message === beginMarker || message === endMarker) continue;
      const record = this.#assembler.addRecord(parseJson(message) ?? {});
      if (!record || this.state.applyRecord(record, commitTimes[offset])) continue;
      this.resetState();
      throw new Error(
        `message ${firstIndex + offset} of session ${JSON.stringify(this.sessionId)} has formatVersion ` +
          `${record.formatVersion} and kind ${record.kind}; a newer SDK or another application wrote it`,
      );
    }
    this.stateSize += messages.reduce((sum, message) => sum + message.length, 0);
    this.nextIndex = firstIndex + messages.length;
  }
}

/** Keeps the recently used sessions, up to a total `size` of `maxSize`. */
export class SessionCache<Session extends { size: number }> {
  readonly #sessions: LRUCache<string, { session: Session }>;
  /** A session in use survives its eviction, because a second object for its key would have an older state. */
  readonly #activeSessions = new Map<string, { session: Session; useCount: number }>();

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
    const active = this.#activeSessions.get(key) ?? {
      session: this.#sessions.get(key)?.session ?? this.createSession(key),
      useCount: 0,
    };
    const { session } = active;
    if (active.useCount++ === 0) this.#activeSessions.set(key, active);
    this.#sessions.set(key, { session });
    try {
      return await operation(session);
    } finally {
      if (--active.useCount === 0) this.#activeSessions.delete(key);
      // LRUCache recalculates a size only for a new value.
      this.#sessions.set(key, { session });
    }
  }
}
