// The appends to one Claude session that have failed in an outage.
//
// The Claude Agent SDK drops a batch after three attempts, and lets its query succeed. Each entry names its parent, so
// a later batch would also cut off the conversation before the gap. The store therefore keeps such a batch, and stores it
// before any later one. It discards the batch if the session was deleted, or if another worker has continued it.
import { closedReason } from "./call.js";
import { BufferFullError, OutcomeUnknownError, StoreUnavailableError, UnavailableError } from "./errors.js";

const maxTotalLength = 256 << 20;

/** The JSON of the entries of each transcript in order, by its subpath. */
export type TranscriptLines = Map<string | undefined, string[]>;

export interface Batch {
  key: { subpath?: string };
  lines: string[];
}

/** The total length of the backlogs of one store. */
export interface BacklogUsage {
  length: number;
}

export function isOutage(error: unknown): boolean {
  const errorClasses = [UnavailableError, OutcomeUnknownError, BufferFullError, StoreUnavailableError];
  return errorClasses.some((errorClass) => error instanceof errorClass) && !String(error).includes(closedReason);
}

/** An entry without a `parentUuid`, such as a title or a tag, does not continue a conversation. */
const isMessage = (line: string) => (JSON.parse(line) as { parentUuid?: unknown }).parentUuid !== undefined;

const getLength = (batches: Batch[]) =>
  batches.flatMap(({ lines }) => lines).reduce((sum, { length }) => sum + length, 0);

export class Backlog<Append extends Batch> {
  #appends: Append[] = [];
  /** The size and the last entry of each transcript before the first of `#appends`. */
  #baseline = new Map<string | undefined, { size: number; lastLine: string | undefined }>();

  constructor(private readonly usage: BacklogUsage) {}

  get appends(): readonly Append[] {
    return this.#appends;
  }

  /** Returns false if the store's backlogs have no room for `appends`. */
  addAppends(appends: Append[], getTranscripts: () => TranscriptLines): boolean {
    if (this.usage.length + getLength(appends) > maxTotalLength) return false;
    if (this.#appends.length === 0) {
      const entries = [...getTranscripts()];
      this.#baseline = new Map(entries.map(([path, lines]) => [path, { size: lines.length, lastLine: lines.at(-1) }]));
    }
    this.#appends.push(...appends);
    this.usage.length += getLength(appends);
    return true;
  }

  removeAppends(isRemoved: (append: Append) => boolean = () => true): void {
    this.usage.length -= getLength(this.#appends.filter(isRemoved));
    this.#appends = this.#appends.filter((append) => !isRemoved(append));
  }

  /** Keeps this store's own deletion of a transcript from passing for another caller's change. */
  removeBaseline(subpath: string): void {
    this.#baseline.delete(subpath);
  }

  /**
   * Returns the appends that `transcripts` lack, because an attempt with an unknown outcome may have stored the first
   * ones. Returns undefined if the transcripts have lost an entry, or have another caller's message.
   */
  findUnstoredAppends(transcripts: TranscriptLines): Append[] | undefined {
    for (const [subpath, { size, lastLine }] of this.#baseline) {
      if (transcripts.get(subpath)?.[size - 1] !== lastLine) return undefined;
    }
    const newLines = new Map<string | undefined, Set<string>>();
    for (const [subpath, lines] of transcripts) {
      const ownLines = new Set(this.#appends.flatMap(({ key, lines }) => (key.subpath === subpath ? lines : [])));
      const addedLines = lines.slice(this.#baseline.get(subpath)?.size ?? 0);
      if (addedLines.some((line) => !ownLines.has(line) && isMessage(line))) return undefined;
      newLines.set(subpath, new Set(addedLines));
    }
    return this.#appends.filter(({ key, lines }) => !lines.every((line) => newLines.get(key.subpath)?.has(line)));
  }
}
