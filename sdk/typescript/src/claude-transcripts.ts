// The main and subagent transcripts of one Claude Agent SDK session, stored in one qcommit session.
import {
  foldSessionSummary,
  type SessionKey,
  type SessionStoreEntry,
  type SessionSummaryEntry,
} from "@anthropic-ai/claude-agent-sdk";
import { CachedSession, parseJson, type SessionState } from "./cached-session.js";
import { fitsInCommit } from "./commit-limits.js";
import { DividedRecord } from "./record-parts.js";

const formatVersion = 1;
/** A write with this many conflicts is starved: it competes with a writer that never pauses. */
const starvedConflictCount = 10;
/** A starved append above this length stores its entries in parts, so that its compare-and-swap is small. */
const maxStarvedLength = 16 << 10;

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
}

/** The JSON of each entry in order, by its `uuid`, or by its index if it has none. */
type Transcript = Map<string | number, string>;

export const parseEntry = (line: string) => JSON.parse(line) as SessionStoreEntry;

class Transcripts implements SessionState {
  readonly bySubpath = new Map<string | undefined, Transcript>();
  summaryData: SummaryRecord["data"];

  applyRecord(record: EntryRecord | BatchRecord | SummaryRecord): boolean {
    if (record.formatVersion !== formatVersion || !["entry", "batch", "summary"].includes(record.kind)) return false;
    if (record.kind === "summary") this.summaryData = record.data;
    else if (record.kind === "entry") this.#addEntry(record);
    else for (const entryRecord of record.records) this.#addEntry(entryRecord);
    return true;
  }

  #addEntry({ subpath, entry }: EntryRecord): void {
    const transcript = this.bySubpath.get(subpath) ?? new Map<string | number, string>();
    setEntry(transcript, entry);
    this.bySubpath.set(subpath, transcript);
  }
}

export class TranscriptSession extends CachedSession<Transcripts, Append> {
  /** Reads only the last message, unless a write of several commits is incomplete or was the last. */
  async readSummaryData(): Promise<SummaryRecord["data"]> {
    const [message] = (await this.client.readAll(this.sessionId, { lastCount: 1 })).messages;
    const record = parseJson(String(message)) as Partial<SummaryRecord> | undefined;
    if (record?.formatVersion === formatVersion && record.kind === "summary") return record.data;
    return (await this.readState()).summaryData;
  }

  /** `lines` has the JSON of each entry. */
  appendEntries(key: SessionKey, lines: string[]): Promise<void> {
    const records = lines.map((line) => createRecord(key.subpath, line));
    const batch = fitsInCommit(lines) ? undefined : createBatch(records);
    return this.appendChange({ key, lines, records, batch, attemptCount: 0 });
  }

  deleteSubpath(deletedSubpath: string): Promise<void> {
    return this.runWrite(async () => {
      await this.refreshState();
      const { bySubpath, summaryData } = this.state;
      if (!bySubpath.has(deletedSubpath)) return;
      const records = [...bySubpath]
        .filter(([subpath]) => subpath !== deletedSubpath)
        .flatMap(([subpath, transcript]) => Array.from(transcript.values(), (line) => createRecord(subpath, line)));
      await this.replaceRecords([...records, { formatVersion, kind: "summary", data: summaryData }]);
    });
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

  protected async encodeChanges(appends: Append[]): Promise<object[]> {
    const length = appends.flatMap(({ lines }) => lines).reduce((sum, line) => sum + line.length, 0);
    for (const append of appends) {
      append.attemptCount++;
      const needsParts = append.attemptCount > starvedConflictCount && length > maxStarvedLength;
      if (needsParts) append.batch ??= createBatch(append.records);
    }
    await this.storeParts(appends.flatMap(({ batch }) => batch ?? []));
    const newRecords: object[] = [];
    const changedUuids = new Set<unknown>();
    let data = this.state.summaryData;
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

function createBatch(records: EntryRecord[]): DividedRecord {
  return new DividedRecord(JSON.stringify({ formatVersion, kind: "batch", records } satisfies BatchRecord));
}

function createRecord(subpath: string | undefined, line: string): EntryRecord {
  return { formatVersion, kind: "entry", subpath, entry: parseEntry(line) };
}
