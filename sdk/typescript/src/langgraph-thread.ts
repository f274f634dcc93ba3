// The session of a LangGraph thread, and the migration of a format 1 thread into it.
//
// A move from a percent-encoded session reserves the new session, and then appends a begin marker to the old one. An old
// session with that marker and without a new one therefore belongs to a deleted thread.
import { finishWrite } from "./applied-write.js";
import { CachedSession } from "./cached-session.js";
import { HistoryChangedError, PermissionDeniedError, TooLargeError } from "./errors.js";
import { ChunkEncoder } from "./langgraph-chunks.js";
import { ThreadLog, type ThreadRecord } from "./langgraph-log.js";
import {
  checkOwner,
  checkStoredOwner,
  encodeOwnerMetadata,
  ForeignThreadError,
  type ThreadOwner,
} from "./langgraph-owner.js";
import { convertVersion1Records } from "./langgraph-version1.js";
import type { WriterFence } from "./writer-fence.js";

export const logSuffix = "/log";

/** Returns the record to append to `log`, if any. It is called again after a conflict. */
export type ThreadChange = (encoder: ChunkEncoder, log: ThreadLog) => Promise<ThreadRecord | undefined>;

export class ThreadSession extends CachedSession<ThreadLog, ThreadChange> {
  protected override readonly needsCommitTimes = true;
  /** The second session of a format 1 thread. */
  readonly #valuesId: string;
  /** Format 1 percent-encoded the whole thread ID. That session holds the thread while this one has no record. */
  readonly #encodedSession: ThreadSession | undefined;
  /** No format 1 session remains from an interrupted conversion. */
  #isMigrated = false;

  constructor(
    fence: WriterFence,
    private readonly owner: ThreadOwner,
    encodedThreadId = owner[1],
  ) {
    super(fence, owner.join("") + logSuffix);
    this.#valuesId = `${owner.join("")}/values`;
    if (encodedThreadId !== owner[1]) this.#encodedSession = new ThreadSession(fence, [owner[0], encodedThreadId]);
  }

  override get size(): number {
    return this.stateSize + (this.#encodedSession?.size ?? 0);
  }

  override async readState(): Promise<ThreadLog> {
    const log = await super.readState();
    if (!this.#encodedSession || log.latestCheckpoints.size > 0) return log;
    // The thread may have been moved since the first read.
    return (await this.#readEncodedLog()) ?? super.readState();
  }

  /** Replaces the records atomically with those that `select` returns. */
  retainRecords(ownsUnmarked: boolean, select: (log: ThreadLog) => Promise<ThreadRecord[]>): Promise<void> {
    return this.runWrite(async () => {
      await this.refreshState();
      if (!this.state.owner) await checkStoredOwner(this.client, this.sessionId, this.owner, ownsUnmarked);
      const records = await select(this.state);
      if (records.length === this.state.getRecords().length && !this.hasIncompleteWrite) return;
      await this.replaceRecords(markRecords(this.state.exportRecords(records), this.state.owner));
    });
  }

  /** Deletes the percent-encoded session first, because it would become visible without this one. */
  deleteThread(ownsUnmarked: boolean): Promise<void> {
    return this.runInOrder(async () => {
      await checkStoredOwner(this.client, this.sessionId, this.owner, ownsUnmarked);
      await this.#encodedSession?.deleteThread(ownsUnmarked).catch(ignoreInaccessibleId);
      await this.deleteStoredData();
      await finishWrite(this.sessionId, () => this.fence.delete(this.#valuesId).catch(ignoreInaccessibleId));
    });
  }

  /** Returns whether the thread had format 1. It also completes an interrupted migration. */
  async migrateThread(): Promise<boolean> {
    const { hasVersion1Records } = await this.readState();
    await this.runWrite(() => this.#deleteVersion1Sessions());
    return hasVersion1Records;
  }

  protected createState(): ThreadLog {
    return new ThreadLog();
  }

  protected override createMetadata(): string {
    return encodeOwnerMetadata(this.owner);
  }

  protected async encodeChanges(changes: ThreadChange[]): Promise<object[]> {
    const encoder = new ChunkEncoder(this.state.chunks);
    const records = await Promise.all(changes.map((change) => change(encoder, this.state)));
    const owner = this.nextIndex === 0 ? this.owner : undefined;
    return markRecords([...encoder.getRecords(), ...records.filter((record) => record !== undefined)], owner);
  }

  protected override async refreshState(): Promise<void> {
    await super.refreshState();
    try {
      checkOwner(this.state.owner, this.owner);
      if (this.state.version1Records.length === 0) return;
      this.stateSize += await convertVersion1Records(this.client, this.#valuesId, this.state);
      const { version } = await this.client.readAll(this.sessionId, { lastCount: 0 });
      if (version === this.version) return;
      throw new HistoryChangedError(`session ${JSON.stringify(this.sessionId)} changed during the read of its values`);
    } catch (error) {
      this.resetState();
      throw error;
    }
  }

  protected override async prepareWrite(): Promise<void> {
    let log = this.state;
    const encoded = this.#encodedSession;
    if (encoded && this.nextIndex === 0 && (await this.#readEncodedLog())) {
      const wasMissing = this.version === 0;
      // The reservation precedes the read of the source, so the copy fails if the thread is deleted after that read.
      await this.reserveSession();
      const source = await this.#readEncodedLog();
      if (!source || (wasMissing && encoded.hasIncompleteWrite)) {
        await this.cancelReservation();
      } else {
        if (!encoded.hasIncompleteWrite) await encoded.reserveSession();
        log = source;
      }
    }
    if (log.hasVersion1Records) {
      this.#isMigrated = false;
      await this.replaceRecords(log.exportRecords());
      await this.refreshState();
    }
    if (this.#isMigrated || this.nextIndex === 0) return;
    // A remaining percent-encoded log would become visible after a prefix delete.
    if (log.hasVersion1Records || (await this.#hasVersion1Sessions())) await this.#deleteVersion1Sessions();
    this.#isMigrated = true;
  }

  async #hasVersion1Sessions(): Promise<boolean> {
    const encoded = this.#encodedSession;
    const reads = (encoded ? [encoded.sessionId, encoded.#valuesId] : [this.#valuesId]).map((sessionId) =>
      this.client.readAll(sessionId, { lastCount: 0 }).catch(ignoreInaccessibleId),
    );
    return (await Promise.all(reads)).some((page) => page && page.version > 0);
  }

  async #readEncodedLog(): Promise<ThreadLog | undefined> {
    const log = await this.#encodedSession?.readState().catch(ignoreInaccessibleId);
    if (!log?.hasVersion1Records) return undefined;
    if (!this.#encodedSession?.hasIncompleteWrite) return log;
    if ((await this.client.readAll(this.sessionId, { lastCount: 0 })).version > 0) return log;
    await this.#deleteVersion1Sessions();
    return undefined;
  }

  async #deleteVersion1Sessions(): Promise<void> {
    await this.#encodedSession?.deleteThread(true).catch(ignoreInaccessibleId);
    await this.fence.delete(this.#valuesId).catch(ignoreInaccessibleId);
  }
}

function markRecords(records: object[], owner: ThreadOwner | undefined): object[] {
  return records.map((record, index) => (index === 0 ? { ...record, owner } : record));
}

/** A format 1 ID can exceed the size limit or the token's prefix, or be another saver's. It then has no such thread. */
function ignoreInaccessibleId(error: unknown): undefined {
  if ([TooLargeError, PermissionDeniedError, ForeignThreadError].some((type) => error instanceof type))
    return undefined;
  throw error;
}
