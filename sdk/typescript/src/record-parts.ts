// Divides a record into parts that each fit in a commit. The parts have no effect until a reference names them.
import { randomUUID } from "node:crypto";

/** A UTF-16 code unit of JSON text takes at most 3 bytes in a part. */
const partLength = 2 << 20;

/** The concatenated `text` of the parts with one `id` is the JSON of a record. */
interface Part {
  formatVersion: 2;
  kind: "part";
  id: string;
  text: string;
}

/** Stands for the record whose parts have this `id`. */
interface Reference {
  formatVersion: 2;
  kind: "reference";
  id: string;
}

interface RecordHeader {
  formatVersion?: number;
  kind?: string;
}

export class DividedRecord {
  #id = "";

  constructor(private readonly json: string) {}

  get partCount(): number {
    return Math.ceil(this.json.length / partLength);
  }

  /** Names the parts of the last `createParts`. */
  get reference(): Reference {
    return { formatVersion: 2, kind: "reference", id: this.#id };
  }

  /** Returns the messages of the parts, with a new ID, because some parts of an earlier attempt may be stored. */
  createParts(): string[] {
    this.#id = randomUUID();
    return Array.from({ length: this.partCount }, (_, index) => {
      const text = this.json.slice(index * partLength, (index + 1) * partLength);
      return JSON.stringify({ formatVersion: 2, kind: "part", id: this.#id, text } satisfies Part);
    });
  }
}

/** Holds the parts of a session until their reference arrives. */
export class RecordAssembler {
  readonly #textsById = new Map<string, string[]>();

  hasParts({ reference, partCount }: DividedRecord): boolean {
    return this.#textsById.get(reference.id)?.length === partCount;
  }

  /** Returns undefined for a part, the assembled record for a reference, and any other record itself. */
  addRecord(record: RecordHeader): RecordHeader | undefined {
    if (record.formatVersion !== 2) return record;
    const { id, text } = record as Part;
    const texts = this.#textsById.get(id);
    if (record.kind === "part") {
      this.#textsById.set(id, [...(texts ?? []), text]);
      return undefined;
    }
    if (record.kind !== "reference" || !texts) return record;
    this.#textsById.delete(id);
    return JSON.parse(texts.join("")) as RecordHeader;
  }
}
