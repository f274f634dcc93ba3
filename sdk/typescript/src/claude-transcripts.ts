// The main and subagent transcripts of one Claude Agent SDK session, stored in one qcommit session.
import { setTimeout as sleep } from "node:timers/promises";
import { isDeepStrictEqual } from "node:util";
import {
  foldSessionSummary,
  type SessionKey,
  type SessionStoreEntry,
  type SessionSummaryEntry,
} from "@anthropic-ai/claude-agent-sdk";
import { CachedSession, parseJson, type SessionState } from "./cached-session.js";
import { Backlog, type BacklogUsage, isOutage, type TranscriptLines } from "./claude-backlog.js";
import { fitsInCommit } from "./commit-limits.js";
import { HistoryChangedError, OutcomeUnknownError } from "./errors.js";
import { DividedRecord } from "./record-parts.js";
import type { WriterFence } from "./writer-fence.js";

const formatVersion = 1;
/** A write with this many conflicts is starved: it competes with a writer that never pauses. */
const starvedConflictCount = 10;
/** A starved append above this length stores its entries in parts, so that its compare-and-swap is small. */
const maxStarvedLength = 16 << 10;
const backlogRetryDelayMs = 200;

interface EntryRecord {
  formatVersion: number;
  kind: "entry";
  subpath?: string;
  entry: SessionStoreEntry;
}

/** The entries of an append that exceeds one commit. */
interface BatchRecord {
  formatVersion: number;
  kind: "batch";
  records: EntryRecord[];
}

/** The last record of each write. `data` is absent while there is no main transcript. */
interface SummaryRecord {
  formatVersion: number;
  kind: "summary";
  data?: SessionSummaryEntry["data"];
}

interface Append {
  key: SessionKey;
  /** The JSON of the entry of each of `records`. */
  lines: string[];
  records: EntryRecord[];
  /** A `BatchRecord`, if the append needs one. */
  batch: DividedRecord | undefined;
  attemptCount: number;
  /** It has failed, and the backlog has stored it or will try to. */
  isKept?: boolean;
  /** It continues entries that the session no longer has. */
  isRefused?: boolean;
}

interface Summary {
  data: SummaryRecord["data"];
  commitTime: Date | undefined;
}

/** The JSON of each entry in order, by its `uuid`, or by its index if it has none. */
type Transcript = Map<string | number, string>;

export const parseEntry = (line: string) => JSON.parse(line) as SessionStoreEntry;

class Transcripts implements SessionState {
  readonly bySubpath = new Map<string | undefined, Transcript>();
  summary: Summary = { data: undefined, commitTime: undefined };

  applyRecord(record: EntryRecord | BatchRecord | SummaryRecord, commitTime?: Date): boolean {
    if (record.formatVersion !== formatVersion || !["entry", "batch", "summary"].includes(record.kind)) return false;
    if (record.kind === "summary") this.summary = { data: record.data, commitTime };
    else if (record.kind === "entry") this.#addEntry(record);
    else for (const entryRecord of record.records) this.#addEntry(entryRecord);
    return true;
  }

  listLines(): TranscriptLines {
    return new Map(Array.from(this.bySubpath, ([subpath, transcript]) => [subpath, [...transcript.values()]]));
  }

  #addEntry({ subpath, entry }: EntryRecord): void {
    const transcript = this.bySubpath.get(subpath) ?? new Map<string | number, string>();
    setEntry(transcript, entry);
    this.bySubpath.set(subpath, transcript);
  }
}

export class TranscriptSession extends CachedSession<Transcripts, Append> {
  protected override readonly needsCommitTimes = true;
  readonly #backlog: Backlog<Append>;
  #isRetryingBacklog = false;
  /** The last append that has joined the backlog. The Claude Agent SDK repeats it. */
  #lastKeptAppend: Append | undefined;
  /** The `uuid`s of the entries that this object had before a rewrite of the session, or has refused. */
  readonly #formerUuids = new Set<unknown>();
  #hasRefusedAppend = false;

  constructor(fence: WriterFence, sessionId: string, backlogUsage: BacklogUsage) {
    super(fence, sessionId);
    this.#backlog = new Backlog(backlogUsage);
  }

  /** Reads only the last message, unless a write of several commits is incomplete or was the last. */
  async readSummary(): Promise<Summary> {
    const { messages, commitTimes } = await this.client.readAll(this.sessionId, {
      lastCount: 1,
      withCommitTimes: true,
    });
    const record = parseJson(String(messages[0])) as Partial<SummaryRecord> | undefined;
    if (record?.formatVersion !== formatVersion || record.kind !== "summary") return (await this.readState()).summary;
    return { data: record.data, commitTime: commitTimes?.[0] };
  }

  /** Includes the backlog, because a resumed query would otherwise continue before it. */
  async readTranscripts(): Promise<Transcripts> {
    if (this.#backlog.appends.length > 0) await this.#storeBacklog();
    return this.readState();
  }

  /** `lines` has the JSON of each entry. */
  async appendEntries(key: SessionKey, lines: string[]): Promise<void> {
    const append = createAppend(key, lines);
    try {
      await this.appendChange(append);
    } catch (cause) {
      if (!append.isKept) throw cause;
      const message = `the append to session ${JSON.stringify(this.sessionId)} is repeated in the background`;
      throw new OutcomeUnknownError(`${message}: ${String(cause)}`, "", { cause });
    }
    if (!append.isRefused) return;
    throw new HistoryChangedError(`session ${JSON.stringify(this.sessionId)} has lost the entries that these continue`);
  }

  /** Resolves when the backlog is empty, or at once if an earlier call is waiting for that. */
  async retryBacklog(): Promise<void> {
    if (this.#isRetryingBacklog) return;
    this.#isRetryingBacklog = true;
    while (this.#backlog.appends.length > 0) {
      await sleep(backlogRetryDelayMs);
      // handleAppendFailure has processed the error.
      await this.#storeBacklog().catch(() => undefined);
    }
    this.#isRetryingBacklog = false;
  }

  deleteSubpath(deletedSubpath: string): Promise<void> {
    return this.runWrite(async () => {
      this.#backlog.removeAppends(({ key }) => key.subpath === deletedSubpath);
      this.#backlog.removeBaseline(deletedSubpath);
      this.#lastKeptAppend = undefined;
      await this.refreshState();
      const { bySubpath, summary } = this.state;
      if (!bySubpath.has(deletedSubpath)) return;
      const records = [...bySubpath]
        .filter(([subpath]) => subpath !== deletedSubpath)
        .flatMap(([subpath, transcript]) => Array.from(transcript.values(), (line) => createRecord(subpath, line)));
      await this.replaceRecords([...records, { formatVersion, kind: "summary", data: summary.data }]);
    });
  }

  protected override deleteStoredData(): Promise<void> {
    this.#discardBacklog();
    return super.deleteStoredData();
  }

  protected override resetState(): void {
    for (const transcript of this.state.bySubpath.values()) {
      for (const uuid of transcript.keys()) if (typeof uuid === "string") this.#formerUuids.add(uuid);
    }
    super.resetState();
  }

  protected override handleAppendSuccess(appends: Append[]): void {
    this.#backlog.removeAppends();
    if (appends.some(({ lines }) => lines.length > 0)) this.#lastKeptAppend = undefined;
  }

  protected override handleAppendFailure(appends: Append[], error: unknown): void {
    if (!isOutage(error)) {
      this.#warnOfDiscard(String(error));
      return;
    }
    for (const append of appends) {
      if (append.lines.length === 0 || append.isRefused) continue;
      append.isKept = this.#isRepetition(append) || this.#backlog.addAppends([append], () => this.state.listLines());
      if (append.isKept) this.#lastKeptAppend = append;
    }
  }

  protected createState(): Transcripts {
    return new Transcripts();
  }

  /**
   * A writer with a current cache needs one round trip, and a retry needs two. An empty commit outdates that cache, so
   * the other writer needs three.
   */
  protected override async prepareAppendRetry(conflictCount: number): Promise<void> {
    if (conflictCount >= starvedConflictCount) await this.fence.commit(this.sessionId, []);
  }

  protected async encodeChanges(newAppends: Append[]): Promise<object[]> {
    const appends = this.#refuseOrphans([...this.#getBacklogAppends(), ...this.#omitRepetitions(newAppends)]);
    if (appends.length === 0) return [];
    const length = appends.flatMap(({ lines }) => lines).reduce((sum, line) => sum + line.length, 0);
    for (const append of appends) {
      append.attemptCount++;
      const needsParts = append.attemptCount > starvedConflictCount && length > maxStarvedLength;
      if (needsParts) append.batch ??= createBatch(append.records);
    }
    await this.storeParts(appends.flatMap(({ batch }) => batch ?? []));
    const newRecords: object[] = [];
    const changedUuids = new Set<unknown>();
    let { data } = this.state.summary;
    let replacedKey: SessionKey | undefined;
    for (const { key, lines, records, batch } of appends) {
      const transcript = this.state.bySubpath.get(key.subpath);
      if (batch) newRecords.push(batch.reference);
      for (const [index, record] of records.entries()) {
        const { uuid } = record.entry;
        if (typeof uuid === "string" && transcript?.get(uuid) === lines[index] && !changedUuids.has(uuid)) continue;
        const mayReplace = typeof uuid === "string" && (changedUuids.has(uuid) || transcript?.has(uuid));
        changedUuids.add(uuid);
        if (!batch) newRecords.push(record);
        if (key.subpath !== undefined) continue;
        if (mayReplace) replacedKey = key;
        data = foldSessionSummary(data && { sessionId: key.sessionId, mtime: 0, data }, key, [record.entry]).data;
      }
    }
    if (replacedKey) data = this.#foldTranscript(replacedKey, appends);
    return [...newRecords, { formatVersion, kind: "summary", data }];
  }

  #storeBacklog(): Promise<void> {
    return this.appendChange(createAppend({ projectKey: "", sessionId: "" }, []));
  }

  #getBacklogAppends(): Append[] {
    if (this.#backlog.appends.length === 0) return [];
    const appends = this.#backlog.findUnstoredAppends(this.state.listLines());
    if (!appends) this.#warnOfDiscard("another caller has deleted or continued the session");
    return appends ?? [];
  }

  #warnOfDiscard(reason: string): void {
    const { length } = this.#backlog.appends;
    const message = `session ${JSON.stringify(this.sessionId)}: discarded ${length} failed appends: ${reason}`;
    if (length > 0) process.emitWarning(message, "QcommitWarning");
    this.#discardBacklog();
  }

  #discardBacklog(): void {
    this.#backlog.removeAppends();
    this.#lastKeptAppend = undefined;
  }

  #isRepetition({ key, lines }: Append): boolean {
    const last = this.#lastKeptAppend;
    return last !== undefined && last.key.subpath === key.subpath && isDeepStrictEqual(last.lines, lines);
  }

  #omitRepetitions(appends: Append[]): Append[] {
    return appends.filter((append) => append.lines.length > 0 && !this.#isRepetition(append));
  }

  /** Returns `appends` without those of a query whose session has been deleted, which would create it again. */
  #refuseOrphans(appends: Append[]): Append[] {
    if (this.#formerUuids.size === 0) return appends;
    const newUuids = new Set<unknown>();
    for (const append of appends) {
      const [entries, transcript] = [
        append.records.map(({ entry }) => entry),
        this.state.bySubpath.get(append.key.subpath),
      ];
      const uuids = entries.flatMap(({ uuid }) => uuid ?? []);
      const isLost = (uuid: unknown) =>
        this.#formerUuids.has(uuid) &&
        !transcript?.has(uuid as string) &&
        !newUuids.has(uuid) &&
        !uuids.includes(uuid as string);
      // An entry without a uuid, such as a title or the last prompt, follows the others of its query.
      const followsRefusal = this.#hasRefusedAppend && uuids.length === 0 && !transcript && newUuids.size === 0;
      append.isRefused = followsRefusal || entries.some(({ parentUuid }) => isLost(parentUuid));
      this.#hasRefusedAppend ||= append.isRefused;
      for (const uuid of uuids) (append.isRefused ? this.#formerUuids : newUuids).add(uuid);
    }
    return appends.filter(({ isRefused }) => !isRefused);
  }

  /** Summarizes the whole main transcript after `appends`, because a fold cannot undo a replaced entry. */
  #foldTranscript(key: SessionKey, appends: Append[]): SummaryRecord["data"] {
    const transcript = new Map(this.state.bySubpath.get(undefined));
    for (const { subpath, entry } of appends.flatMap(({ records }) => records)) {
      if (subpath === undefined) setEntry(transcript, entry);
    }
    return foldSessionSummary(undefined, key, Array.from(transcript.values(), parseEntry)).data;
  }
}

function setEntry(transcript: Transcript, entry: SessionStoreEntry): void {
  transcript.set(typeof entry.uuid === "string" && entry.uuid ? entry.uuid : transcript.size, JSON.stringify(entry));
}

function createAppend(key: SessionKey, lines: string[]): Append {
  const records = lines.map((line) => createRecord(key.subpath, line));
  return { key, lines, records, batch: fitsInCommit(lines) ? undefined : createBatch(records), attemptCount: 0 };
}

function createBatch(records: EntryRecord[]): DividedRecord {
  return new DividedRecord(JSON.stringify({ formatVersion, kind: "batch", records } satisfies BatchRecord));
}

function createRecord(subpath: string | undefined, line: string): EntryRecord {
  return { formatVersion, kind: "entry", subpath, entry: parseEntry(line) };
}
