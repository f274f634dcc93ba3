// A node validates every request. These checks cover only wrong types, and the values that the wire
// format would alter, or that would exceed the frame limit and so fail the shared stream.
import { InvalidArgumentError, TooLargeError } from "./errors.js";
import type { Message } from "./types.js";

const maxSessionIdSize = 1024;
const maxCommitIdSize = 128;
const maxMetadataSize = 1024;
const sortPrefixSize = 16;
/** Precedes the sort key in the cursor of a list by recency. No session ID contains it. */
export const recentCursorMarker = "\x01";
export const maxMessageCount = 10_000;
export const maxCommitSize = 16 << 20;

/** Like `typeof`, but distinguishes null and built-in classes such as Array, Date and Promise. */
export function getTypeName(value: unknown): string {
  if (value === null) return "null";
  if (typeof value !== "object") return typeof value;
  const tag = Object.prototype.toString.call(value);
  return tag === "[object Object]" ? "object" : tag.slice("[object ".length, -1);
}

/** Unlike `instanceof`, it accepts an array of another realm. */
export function isUint8Array(value: unknown): value is Uint8Array {
  return value instanceof Uint8Array || (ArrayBuffer.isView(value) && getTypeName(value) === "Uint8Array");
}

export function createTypeError(name: string, value: unknown, expected: string): InvalidArgumentError {
  return new InvalidArgumentError(`${name} has type ${getTypeName(value)}; expected ${expected}`);
}

function validateSize(name: string, size: number, limit: number, unit: string): void {
  if (size > limit) throw new TooLargeError(`${name} has ${size} ${unit}; the limit is ${limit}`);
}

export function validateString(name: string, value: unknown): asserts value is string {
  if (typeof value !== "string") throw createTypeError(name, value, "a string");
}

export function validateObject(name: string, value: unknown): asserts value is Record<string, unknown> {
  if (getTypeName(value) !== "object") throw createTypeError(name, value, "an object");
}

export function validateArray(name: string, value: unknown): void {
  if (!Array.isArray(value)) throw createTypeError(name, value, "an array");
}

/** Validates a string for UTF-8 encoding, which would replace an unpaired surrogate with U+FFFD. */
export function validateText(name: string, value: unknown): asserts value is string {
  validateString(name, value);
  if (!value.isWellFormed()) {
    throw new InvalidArgumentError(`${name} has an unpaired surrogate at index ${value.search(/\p{Cs}/u)}`);
  }
}

/** Validates a session ID or a prefix of one. */
export function validateKey(name: string, value: unknown, maxSize = maxSessionIdSize): void {
  validateText(name, value);
  validateSize(name, Buffer.byteLength(value), maxSize, "bytes");
  if (/\p{Cc}/u.test(value)) throw new InvalidArgumentError(`${name} ${JSON.stringify(value)} has a control character`);
}

export function validateCursor(name: string, value: unknown): void {
  validateString(name, value);
  validateKey(name, removeCursorMarker(value), sortPrefixSize + maxSessionIdSize);
}

function removeCursorMarker(cursor: string): string {
  return cursor.startsWith(recentCursorMarker) ? cursor.slice(recentCursorMarker.length) : cursor;
}

/** Returns the sort key in `cursor`. */
export function parseListCursor(cursor: string, isRecent: boolean): string {
  const sortKey = removeCursorMarker(cursor);
  const hasMarker = sortKey !== cursor;
  const isValid = isRecent ? sortKey !== "" && hasMarker : !hasMarker;
  if (isValid || cursor === "") return sortKey;
  throw new InvalidArgumentError(
    `cursor is ${JSON.stringify(cursor.slice(0, 100))}; expected the cursor of a list with this order`,
  );
}

export function validateMetadata(name: string, value: unknown): void {
  if (typeof value === "string") validateText(name, value);
  else if (!isUint8Array(value)) throw createTypeError(name, value, "JSON text as a string or a Uint8Array");
  validateSize(name, Buffer.byteLength(value), maxMetadataSize, "bytes");
}

/** Other commits leave this check to the node, whose refusal would fail a writer. Empty metadata clears it. */
export function validateJsonMetadata(metadata: Message): void {
  if (metadata.length === 0) return;
  try {
    const text = new TextDecoder("utf-8", { fatal: true, ignoreBOM: true }).decode(Buffer.from(metadata));
    if (JSON.parse(text) === null) throw new Error("it is null");
    // The parsed value would omit the first of two members with one name.
    for (const literal of text.match(/"(?:[^"\\]|\\.)*"/g) ?? []) validateText("a string", JSON.parse(literal));
  } catch (error) {
    throw new InvalidArgumentError(`metadata is invalid; expected a JSON value other than null: ${String(error)}`);
  }
}

export function parseToken(text = ""): string {
  const token = text.trim();
  if (!/^[ -~]*$/.test(token)) throw new InvalidArgumentError("token contains a character other than printable ASCII");
  return token;
}

export function validateSessionId(sessionId: unknown): void {
  validateKey("sessionId", sessionId);
  if (sessionId === "") throw new InvalidArgumentError(`sessionId is empty; expected 1 to ${maxSessionIdSize} bytes`);
}

export function validateCommitId(name: string, value: unknown): void {
  validateText(name, value);
  if (value === "") throw new InvalidArgumentError(`${name} is empty; omit it to generate one`);
  validateSize(name, Buffer.byteLength(value), maxCommitIdSize, "bytes");
}

export function validateInteger(name: string, value: unknown, min = 0, max = Number.MAX_SAFE_INTEGER): void {
  if (typeof value !== "number") throw createTypeError(name, value, "a number");
  if (!Number.isInteger(value) || value < min || value > max) {
    throw new InvalidArgumentError(`${name} is ${value}; expected an integer from ${min} to ${max}`);
  }
}

/** Validates the `limit` of a framework's interface, in which a negative value means 0 and Infinity means all. */
export function validateLimit(name: string, value: unknown): void {
  if (value !== Infinity) validateInteger(name, value, Number.MIN_SAFE_INTEGER);
}

/** Validates the `client` of an adapter by its shape, so that a wrapper of a client is accepted. */
export function validateClient(client: unknown): void {
  const isClient = typeof (client as { readAll?: unknown } | null | undefined)?.readAll === "function";
  if (!isClient) throw createTypeError("client", client, "a QcommitClient");
}

/** Validates the messages of a commit, and copies those that the caller can modify. */
export function convertMessages(values: readonly unknown[]): { messages: Message[]; messageSizes: number[] } {
  validateArray("messages", values);
  validateSize("messages", values.length, maxMessageCount, "elements");
  // The spread turns the holes of a sparse array, which map would skip, into undefined.
  const messages = [...values].map(convertMessage);
  const messageSizes = messages.map((message) => Buffer.byteLength(message));
  const totalSize = messageSizes.reduce((sum, size) => sum + size, 0);
  validateSize("messages", totalSize, maxCommitSize, "bytes");
  return { messages, messageSizes };
}

function convertMessage(message: unknown, index: number): Message {
  if (typeof message === "string") {
    // The condition avoids formatting the name of a valid message.
    if (!message.isWellFormed()) validateText(`messages[${index}]`, message);
    return message;
  }
  if (!isUint8Array(message)) throw createTypeError(`messages[${index}]`, message, "a string or a Uint8Array");
  return Buffer.from(message);
}
