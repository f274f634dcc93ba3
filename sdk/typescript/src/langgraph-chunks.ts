// Deduplicates the serialized values of one thread by content-defined chunking.
//
// A large value is replaced by the concatenated IDs of its chunks, repeatedly, until the result is small. A change
// therefore adds only the chunks around it, at each level.
import { isUtf8 } from "node:buffer";
import { randomBytes } from "node:crypto";

export const formatVersion = 2;
const maxInlineSize = 1024;
const minChunkSize = 128;
const maxChunkSize = 2048;
const chunkIdLength = 12;
const maxRecordChunkCount = 512;

export type EncodedBytes = { text: string } | { base64: string };

/** The type and bytes that a serializer returns. */
export type SerializedValue = [type: string, bytes: Buffer];

/** `depth` is the number of times that chunk IDs must be expanded to get the serializer's bytes. */
export type StoredValue = EncodedBytes & { type: string; depth: number };

/** Holds the concatenation of its chunks. */
export type ChunksRecord = EncodedBytes & { formatVersion: 2; kind: "chunks"; ids: string; sizes: number[] };

function encodeBytes(bytes: Buffer): EncodedBytes {
  return isUtf8(bytes) ? { text: bytes.toString() } : { base64: bytes.toString("base64") };
}

function decodeBytes(encoded: EncodedBytes): Buffer {
  return "text" in encoded ? Buffer.from(encoded.text) : Buffer.from(encoded.base64, "base64");
}

/** Ends a chunk where a hash of the last 32 bytes has one of 256 values, but not inside a UTF-8 sequence. */
function findChunkEnd(bytes: Buffer, start: number): number {
  const limit = Math.min(start + maxChunkSize, bytes.length);
  let end = start;
  for (let hash = 0; end < limit; end++) {
    hash = ((hash << 1) + (bytes[end] as number)) | 0;
    if (Math.imul(hash, 0x9e3779b1) >>> 24 === 1 && end - start >= minChunkSize) break;
  }
  for (let count = 0; count < 3 && end < bytes.length && (bytes[end] as number) >> 6 === 0b10; count++) end++;
  return end;
}

function createRecords(chunks: [content: string, id: string][]): ChunksRecord[] {
  const records: ChunksRecord[] = [];
  for (let start = 0; start < chunks.length; start += maxRecordChunkCount) {
    const group = chunks.slice(start, start + maxRecordChunkCount);
    const contents = group.map(([content]) => content);
    records.push({
      formatVersion,
      kind: "chunks",
      ids: group.map(([, id]) => id).join(""),
      sizes: contents.map((content) => content.length),
      ...encodeBytes(Buffer.from(contents.join(""), "latin1")),
    });
  }
  return records;
}

/** The stored chunks of a thread. A content is a Latin-1 string, so that it can be a key. */
export class ChunkIndex {
  readonly ids = new Map<string, string>();
  readonly #contents = new Map<string, string>();

  addRecord(record: ChunksRecord): void {
    const contents = decodeBytes(record).toString("latin1");
    let start = 0;
    for (const [index, size] of record.sizes.entries()) {
      const id = record.ids.slice(index * chunkIdLength, (index + 1) * chunkIdLength);
      const content = contents.slice(start, start + size);
      this.#contents.set(id, content);
      this.ids.set(content, id);
      start += size;
    }
  }

  /** Adds the ID of each chunk of `value` to `usedIds`. */
  decodeValue(value: StoredValue, usedIds?: Set<string>): Buffer {
    let bytes = decodeBytes(value);
    for (let depth = value.depth; depth > 0; depth--) {
      const ids = bytes.toString("latin1");
      const contents: string[] = [];
      for (let start = 0; start < ids.length; start += chunkIdLength) {
        const id = ids.slice(start, start + chunkIdLength);
        usedIds?.add(id);
        contents.push(this.#getContent(id));
      }
      bytes = Buffer.from(contents.join(""), "latin1");
    }
    return bytes;
  }

  hasChunks(value: StoredValue): boolean {
    for (let depth = 0; depth < value.depth; depth++) {
      const ids = this.decodeValue({ ...value, depth }).toString("latin1");
      for (let start = 0; start < ids.length; start += chunkIdLength) {
        if (!this.#contents.has(ids.slice(start, start + chunkIdLength))) return false;
      }
    }
    return true;
  }

  /** Returns records with only the chunks of `values`. */
  exportChunks(values: StoredValue[]): ChunksRecord[] {
    const usedIds = new Set<string>();
    for (const value of new Set(values)) this.decodeValue(value, usedIds);
    return createRecords(Array.from(usedIds, (id) => [this.#getContent(id), id]));
  }

  #getContent(id: string): string {
    const content = this.#contents.get(id);
    if (content === undefined) throw new Error(`chunk ${id} is missing; the thread's log was trimmed or restored`);
    return content;
  }
}

/** Encodes values, and collects their chunks that `index` lacks. */
export class ChunkEncoder {
  readonly #newIds = new Map<string, string>();

  constructor(private readonly index: ChunkIndex) {}

  encodeValue([type, bytes]: SerializedValue): StoredValue {
    let depth = 0;
    for (; bytes.length > maxInlineSize; depth++) bytes = this.#replaceChunks(bytes);
    return { type, depth, ...encodeBytes(bytes) };
  }

  getRecords(): ChunksRecord[] {
    return createRecords([...this.#newIds]);
  }

  #replaceChunks(bytes: Buffer): Buffer {
    const contents = bytes.toString("latin1");
    const ids: string[] = [];
    for (let start = 0; start < bytes.length;) {
      const end = findChunkEnd(bytes, start);
      ids.push(this.#assignId(contents.slice(start, end)));
      start = end;
    }
    return Buffer.from(ids.join(""));
  }

  #assignId(content: string): string {
    let id = this.index.ids.get(content) ?? this.#newIds.get(content);
    if (id === undefined) {
      id = randomBytes((chunkIdLength * 3) / 4).toString("base64url");
      this.#newIds.set(content, id);
    }
    return id;
  }
}
