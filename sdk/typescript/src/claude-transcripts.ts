// The main and subagent transcripts of one Claude Agent SDK session, stored in one qcommit session.
import {
  foldSessionSummary,
  type SessionKey,
  type SessionStoreEntry,
  type SessionSummaryEntry,
} from "@anthropic-ai/claude-agent-sdk";
import { CachedSession, parseJson, type SessionState } from "./cached-session.js";

const formatVersion = 1;

interface EntryRecord {
  formatVersion: number;
  kind: "entry";
  subpath?: string;
  entry: SessionStoreEntry;
}

/** The last record of each write. `data` is absent while there is no main transcript. */
interface SummaryRecord {
  formatVersion: number;
  kind: "summary";
  data?: SessionSummaryEntry["data"];
}

/** `lines` has the JSON of each entry. */
interface Append {
  key: SessionKey;
  lines: string[];
}

/** The JSON of each entry in order, by its `uuid`, or by its index if it has none. */
type Transcript = Map<string | number, string>;

export const parseEntry = (line: string) => JSON.parse(line) as SessionStoreEntry;

class Transcripts implements SessionState {
  readonly bySubpath = new Map<string | undefined, Transcript>();
  summaryData: SummaryRecord["data"];

  applyRecord(record: EntryRecord | SummaryRecord): boolean {
    if (record.formatVersion !== formatVersion || !["entry", "summary"].includes(record.kind)) return false;
    if (record.kind === "summary") this.summaryData = record.data;
    else this.#addEntry(record);
    return true;
  }

  #addEntry({ subpath, entry }: EntryRecord): void {
    const transcript = this.bySubpath.get(subpath) ?? new Map<string | number, string>();
    transcript.set(typeof entry.uuid === "string" && entry.uuid ? entry.uuid : transcript.size, JSON.stringify(entry));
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

  protected encodeChanges(appends: Append[]): (EntryRecord | SummaryRecord)[] {
    const records: EntryRecord[] = [];
    const changedUuids = new Set<unknown>();
    let data = this.state.summaryData;
    for (const { key, lines } of appends) {
      const transcript = this.state.bySubpath.get(key.subpath);
      for (const line of lines) {
        const record = createRecord(key.subpath, line);
        const { uuid } = record.entry;
        if (typeof uuid === "string" && transcript?.get(uuid) === line && !changedUuids.has(uuid)) continue;
        changedUuids.add(uuid);
        records.push(record);
        if (key.subpath !== undefined) continue;
        data = foldSessionSummary(data && { sessionId: key.sessionId, mtime: 0, data }, key, [record.entry]).data;
      }
    }
    return [...records, { formatVersion, kind: "summary", data }];
  }
}

function createRecord(subpath: string | undefined, line: string): EntryRecord {
  return { formatVersion, kind: "entry", subpath, entry: parseEntry(line) };
}
