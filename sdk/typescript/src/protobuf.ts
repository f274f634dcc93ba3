// The protobuf wire format. Generated code converts each integer through a bigint and copies each nested message,
// which journal/typescript-sdk.md measures. test/encoding.test.ts compares this codec with the generated one.

const wireTypes = { varint: 0, fixed64: 1, delimited: 2, fixed32: 5 } as const;

/** A tag of at most 32 bits and a varint of at most 53 bits, or a fixed64. */
const maxScalarSize = 13;
/** The length of a nested message is padded to this size, so that it can be written after the message. */
const paddedLengthSize = 4;

/** Appends fields to a buffer, which it replaces when it is full. */
export class FieldWriter {
  constructor(
    public buffer: Buffer,
    public offset: number,
  ) {}

  /** Omits the field if `value` is undefined. */
  writeInteger(fieldNumber: number, value: number | undefined): void {
    if (value === undefined) return;
    this.#writeTag(fieldNumber, wireTypes.varint);
    this.#writeVarint(value);
  }

  writeFixed64(fieldNumber: number, value: bigint): void {
    this.#writeTag(fieldNumber, wireTypes.fixed64);
    this.offset = this.buffer.writeBigUInt64LE(value, this.offset);
  }

  /** Writes a field of type bytes or string. */
  writeBytes(fieldNumber: number, value: Uint8Array | string, size = Buffer.byteLength(value)): void {
    this.#writeTag(fieldNumber, wireTypes.delimited, size);
    this.#writeVarint(size);
    if (typeof value !== "string") this.buffer.set(value, this.offset);
    // For ASCII, Latin-1 gives the bytes of UTF-8 by a plain copy.
    else this.buffer.write(value, this.offset, size, size === value.length ? "latin1" : "utf8");
    this.offset += size;
  }

  /** Omits the field if `message` is undefined. The message must be smaller than 256 MiB. */
  writeMessage<Message>(
    fieldNumber: number,
    message: Message | undefined,
    writeFields: (writer: FieldWriter, message: Message) => void,
  ): void {
    if (message === undefined) return;
    this.#writeTag(fieldNumber, wireTypes.delimited);
    const lengthOffset = this.offset;
    this.offset += paddedLengthSize;
    writeFields(this, message);
    const size = this.offset - lengthOffset - paddedLengthSize;
    this.buffer[lengthOffset] = size | 0x80;
    this.buffer[lengthOffset + 1] = (size >> 7) | 0x80;
    this.buffer[lengthOffset + 2] = (size >> 14) | 0x80;
    this.buffer[lengthOffset + 3] = size >> 21;
  }

  /** Also reserves the memory for the rest of the field. */
  #writeTag(fieldNumber: number, wireType: number, contentSize = 0): void {
    const requiredSize = this.offset + maxScalarSize + contentSize;
    if (requiredSize > this.buffer.length) {
      const buffer = Buffer.allocUnsafe(Math.max(requiredSize, 2 * this.buffer.length));
      this.buffer.copy(buffer, 0, 0, this.offset);
      this.buffer = buffer;
    }
    // A shift would make the tag of a field number from 2^28 on negative.
    this.#writeVarint(fieldNumber * 8 + wireType);
  }

  #writeVarint(value: number): void {
    for (; value >= 0x80; value = Math.floor(value / 0x80)) this.buffer[this.offset++] = value | 0x80;
    this.buffer[this.offset++] = value;
  }
}

/** Iterates over the fields of a message. It throws a RangeError for malformed data. */
export class FieldReader {
  fieldNumber = 0;
  /** The value of the current field if it is a varint. It is exact up to 2^53. */
  integer = 0;
  /** The start of the current field's content, which ends at `offset`. */
  #contentOffset = 0;
  #wireType = 0;

  constructor(
    private readonly buffer: Buffer,
    private offset = 0,
    private readonly endOffset = buffer.length,
  ) {}

  /** Moves to the next field, and returns false after the last. */
  readField(): boolean {
    if (this.offset === this.endOffset) return false;
    const tag = this.#readVarint();
    this.#wireType = tag & 7;
    const contentSize = this.#readContentSize(this.#wireType);
    this.fieldNumber = tag >>> 3;
    this.#contentOffset = this.offset;
    this.offset += contentSize;
    if (this.offset > this.endOffset) throw new RangeError(`field ${this.fieldNumber} exceeds its message`);
    return true;
  }

  getFixed64(): bigint {
    return this.getBytes().readBigUInt64LE();
  }

  /** The result shares the memory of the message. */
  getBytes(): Buffer {
    return this.buffer.subarray(this.#contentOffset, this.offset);
  }

  getString(): string {
    return this.buffer.toString("utf8", this.#contentOffset, this.offset);
  }

  getMessage(): FieldReader {
    return new FieldReader(this.buffer, this.#contentOffset, this.offset);
  }

  /** Returns the elements of a repeated integer field that this occurrence has, packed or not. */
  getIntegers(): number[] {
    if (this.#wireType === wireTypes.varint) return [this.integer];
    const reader = this.getMessage();
    const integers = [];
    while (reader.offset < reader.endOffset) integers.push(reader.#readVarint());
    return integers;
  }

  #readContentSize(wireType: number): number {
    switch (wireType) {
      case wireTypes.varint:
        this.integer = this.#readVarint();
        return 0;
      case wireTypes.delimited:
        return this.#readVarint();
      case wireTypes.fixed64:
        return 8;
      case wireTypes.fixed32:
        return 4;
    }
    throw new RangeError(`wire type ${wireType} is not supported`);
  }

  #readVarint(): number {
    let value = 0;
    for (let scale = 1; this.offset < this.endOffset && scale < 2 ** 64; scale *= 0x80) {
      const byte = this.buffer[this.offset++] as number;
      value += (byte & 0x7f) * scale;
      if (byte < 0x80) return value;
    }
    throw new RangeError(`the varint before offset ${this.offset} is incomplete`);
  }
}
