// The generated encoder copies nested bytes several times, into buffers that it grows by doubling.
// The two fields that hold a commit's messages are therefore framed here, in buffers of the exact size.
import { BinaryWriter } from "@bufbuild/protobuf/wire";
import { frameHeaderSize } from "./frames.js";
import { type Operation, pb } from "./wire.js";

const batchRequestsTag = 0x0a;
const requestIdTag = 0x08;
const requestCommitTag = 0x12;
const commitMessagesTag = 0x12;

/** `finish` copies the output and resets the writer, which keeps its buffer. */
const sharedWriter = new BinaryWriter();

/** Returns the size of a one-byte tag and a varint. */
function getHeaderSize(value: number): number {
  let size = 2;
  for (; value >= 128; value = Math.floor(value / 128)) size++;
  return size;
}

function getFieldSize(contentSize: number): number {
  return getHeaderSize(contentSize) + contentSize;
}

class FieldWriter {
  readonly buffer: Buffer;
  #offset = 0;

  constructor(size: number) {
    this.buffer = Buffer.allocUnsafe(size);
  }

  /** Writes a tag and a varint, which is the value or the length of the field. */
  writeHeader(tag: number, value: number): this {
    this.buffer[this.#offset++] = tag;
    for (; value >= 128; value = Math.floor(value / 128)) this.buffer[this.#offset++] = (value % 128) + 128;
    this.buffer[this.#offset++] = value;
    return this;
  }

  writeBytes(bytes: Uint8Array): this {
    this.buffer.set(bytes, this.#offset);
    this.#offset += bytes.length;
    return this;
  }
}

/** Encodes a Request without its ID, so that all attempts share the bytes. The result aliases no message. */
export function encodeOperation(operation: Operation): Uint8Array {
  const { commit } = operation;
  if (!commit) return pb.Request.encode({ id: 0n, precedingCommitIds: [], ...operation } as pb.Request).finish();
  const otherFields = pb.CommitRequest.encode({ ...commit, messages: [] }, sharedWriter).finish();
  const size = commit.messages.reduce((sum, message) => sum + getFieldSize(message.length), otherFields.length);
  const writer = new FieldWriter(getFieldSize(size)).writeHeader(requestCommitTag, size).writeBytes(otherFields);
  for (const message of commit.messages) writer.writeHeader(commitMessagesTag, message.length).writeBytes(message);
  return writer.buffer;
}

/** Returns a result of `encodeOperation` with the field that differs between attempts. */
export function addPrecedingCommitIds(body: Uint8Array, precedingCommitIds: string[]): Uint8Array {
  if (precedingCommitIds.length === 0) return body;
  return Buffer.concat([body, pb.Request.encode({ id: 0n, precedingCommitIds } as pb.Request, sharedWriter).finish()]);
}

function createFrameWriter(size: number): FieldWriter {
  const header = Buffer.allocUnsafe(frameHeaderSize);
  header.writeUInt32LE(size);
  return new FieldWriter(frameHeaderSize + size).writeBytes(header);
}

export function encodeHello(token: string, requestsRoutes: boolean): Uint8Array {
  const message = pb.Hello.encode({ token, requestsRoutes }).finish();
  return createFrameWriter(message.length).writeBytes(message).buffer;
}

/** Encodes a frame with a RequestBatch from results of `encodeOperation`. */
export function encodeBatch(requests: readonly { id: number; body: Uint8Array }[]): Uint8Array {
  const size = requests.reduce((sum, { id, body }) => sum + getFieldSize(getHeaderSize(id) + body.length), 0);
  const writer = createFrameWriter(size);
  for (const { id, body } of requests) {
    writer
      .writeHeader(batchRequestsTag, getHeaderSize(id) + body.length)
      .writeHeader(requestIdTag, id)
      .writeBytes(body);
  }
  return writer.buffer;
}
