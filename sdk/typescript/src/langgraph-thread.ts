// The session of a LangGraph thread, and the migration of a format 1 thread into it.
import { CachedSession } from "./cached-session.js";
import type { QcommitClient } from "./client.js";
import { HistoryChangedError, PermissionDeniedError, TooLargeError } from "./errors.js";
import { ChunkEncoder } from "./langgraph-chunks.js";
import { ThreadLog, type ThreadRecord } from "./langgraph-log.js";
import { convertVersion1Records } from "./langgraph-version1.js";

export const logSuffix = "/log";

/** Returns the record to append to `log`, if any. It is called again after a conflict. */
export type ThreadChange = (encoder: ChunkEncoder, log: ThreadLog) => ThreadRecord | undefined;

export class ThreadSession extends CachedSession<ThreadLog, ThreadChange> {
  /** The second session of a format 1 thread. */
  readonly #valuesId: string;
  /** Format 1 percent-encoded the whole thread ID. That session holds the thread while this one has no record. */
  readonly #encodedSession: ThreadSession | undefined;

  constructor(client: QcommitClient, baseId: string, encodedBaseId = baseId) {
    super(client, baseId + logSuffix);
    this.#valuesId = `${baseId}/values`;
    if (encodedBaseId !== baseId) this.#encodedSession = new ThreadSession(client, encodedBaseId);
  }

  override async readState(): Promise<ThreadLog> {
    const log = await super.readState();
    if (!this.#encodedSession || log.latestCheckpoints.size > 0) return log;
    // The thread may have been moved since the first read.
    return (await this.#readEncodedLog()) ?? super.readState();
  }

  /** Replaces the records atomically with those that `select` returns. */
  retainRecords(select: (log: ThreadLog) => Promise<ThreadRecord[]>): Promise<void> {
    return this.runWrite(async () => {
      await this.refreshState();
      const records = await select(this.state);
      if (records.length < this.state.getRecords().length) await this.replaceRecords(this.state.exportRecords(records));
      await this.#deleteVersion1Sessions();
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

  protected encodeChanges(changes: ThreadChange[]): object[] {
    const encoder = new ChunkEncoder(this.state.chunks);
    const records = changes.flatMap((change) => change(encoder, this.state) ?? []);
    return [...encoder.getRecords(), ...records];
  }

  protected override async refreshState(): Promise<void> {
    await super.refreshState();
    if (this.state.version1Records.length === 0) return;
    try {
      await convertVersion1Records(this.client, this.#valuesId, this.state);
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
    if (this.nextIndex === 0 && (await this.#readEncodedLog())) {
      // The reservation precedes the read of the source, so the copy fails if the thread is deleted after that read.
      await this.reserveSession();
      log = (await this.#readEncodedLog()) ?? log;
      if (!log.hasVersion1Records) await this.cancelReservation();
    }
    if (!log.hasVersion1Records) return;
    await this.replaceRecords(log.exportRecords());
    await this.#deleteVersion1Sessions();
  }

  /** Deletes the percent-encoded session first, because it would become visible without this one. */
  protected override async deleteStoredData(): Promise<void> {
    await this.#encodedSession?.deleteSession().catch(ignoreInaccessibleId);
    await super.deleteStoredData();
    await this.client.delete(this.#valuesId).catch(ignoreInaccessibleId);
  }

  async #readEncodedLog(): Promise<ThreadLog | undefined> {
    const log = await this.#encodedSession?.readState().catch(ignoreInaccessibleId);
    return log?.hasVersion1Records ? log : undefined;
  }

  async #deleteVersion1Sessions(): Promise<void> {
    await this.#encodedSession?.deleteSession().catch(ignoreInaccessibleId);
    await this.client.delete(this.#valuesId).catch(ignoreInaccessibleId);
  }
}

/** A format 1 ID can exceed the size limit or the token's prefix. This client then cannot have written it. */
function ignoreInaccessibleId(error: unknown): undefined {
  if (error instanceof TooLargeError || error instanceof PermissionDeniedError) return undefined;
  throw error;
}
