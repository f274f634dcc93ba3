// The framing of docs/framed-protocol.md.

/** Starts the data of each direction. */
export const magic = Buffer.of(0xc8, 0x51, 0x43, 0x31);
/** The size of the little-endian length before each message. */
export const frameHeaderSize = 4;
/** Leaves room for a batch that ends with a page of the largest commit. */
const maxFrameSize = 128 << 20;

/** Divides the data from a node into messages. */
export class FrameReader {
  #expectedPart: "magic" | "header" | "message" = "magic";
  #expectedSize = magic.length;
  /** Collects a part that spans chunks. */
  #partial: Buffer | undefined;
  #partialSize = 0;

  constructor(private readonly onMessage: (message: Buffer) => void) {}

  /** Throws if the data violates the protocol. A message within `chunk` shares its memory. */
  addChunk(chunk: Buffer): void {
    let offset = 0;
    while (offset < chunk.length || this.#expectedSize === 0) {
      const endOffset = offset + this.#expectedSize - this.#partialSize;
      if (endOffset > chunk.length) {
        this.#partial ??= Buffer.allocUnsafe(this.#expectedSize);
        this.#partialSize += chunk.copy(this.#partial, this.#partialSize, offset);
        return;
      }
      if (this.#partial) chunk.copy(this.#partial, this.#partialSize, offset, endOffset);
      const part = this.#partial ?? chunk.subarray(offset, endOffset);
      this.#partial = undefined;
      this.#partialSize = 0;
      offset = endOffset;
      this.#handlePart(part);
    }
  }

  #handlePart(part: Buffer): void {
    if (this.#expectedPart === "header") {
      const size = part.readUInt32LE();
      if (size > maxFrameSize) throw new Error(`a frame has ${size} bytes; the limit is ${maxFrameSize}`);
      this.#expectedPart = "message";
      this.#expectedSize = size;
      return;
    }
    if (this.#expectedPart === "message") this.onMessage(part);
    else if (!part.equals(magic))
      throw new Error(`magic is ${part.toString("hex")}; expected ${magic.toString("hex")}`);
    this.#expectedPart = "header";
    this.#expectedSize = frameHeaderSize;
  }
}
