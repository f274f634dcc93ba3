// The JSON encoding of the items of the OpenAI Agents SDK.
import { isUint8Array } from "node:util/types";
import type { AgentInputItem } from "@openai/agents";
import { InvalidArgumentError } from "./errors.js";
import { refuseCustomJson } from "./json-values.js";
import { createTypeError, getTypeName, validateArray, validateObject } from "./validation.js";
import { wrapBytes } from "./wire.js";

/** A Uint8Array is stored as an object whose only property has this name and the bytes in base64. */
const bytesKey = "$qcommit_base64";
/** JSON.stringify writes a smaller number without an exponent, so other languages parse it as an exact integer. */
const minExponentialNumber = 1e21;
const utf8Decoder = new TextDecoder("utf-8", { fatal: true });

/** Encodes each item as one message, and refuses a value that `decodeItem` would not restore. */
export function encodeItems(items: readonly object[], name = "items"): string[] {
  validateArray(name, items);
  return Array.from(items, (item, index) => {
    validateObject(`${name}[${index}]`, item);
    return JSON.stringify(convertValue(`${name}[${index}]`, item, new Set()));
  });
}

/** Returns undefined unless `message` is a JSON object in UTF-8. */
export function decodeItem(message: Buffer): AgentInputItem | undefined {
  try {
    const text = utf8Decoder.decode(message);
    const item: unknown = text.includes(bytesKey) ? JSON.parse(text, reviveBytes) : JSON.parse(text);
    const isObject = typeof item === "object" && item !== null && !Array.isArray(item);
    return isObject ? (item as AgentInputItem) : undefined;
  } catch {
    return undefined;
  }
}

/** The runner omits everything before the last compaction item from a model's input. */
export function isCompaction(item: AgentInputItem | undefined): boolean {
  return item?.type === "compaction";
}

function isEncodedBytes(value: unknown): value is Record<typeof bytesKey, string> {
  if (typeof value !== "object" || value === null) return false;
  return bytesKey in value && typeof value[bytesKey] === "string" && Object.keys(value).length === 1;
}

function reviveBytes(_: string, value: unknown): unknown {
  return isEncodedBytes(value) ? new Uint8Array(Buffer.from(value[bytesKey], "base64")) : value;
}

function convertValue(path: string, value: unknown, ancestors: Set<unknown>): unknown {
  if (value === null || typeof value === "string" || typeof value === "boolean") return value;
  if (typeof value === "number") return validateNumber(path, value);
  if (isUint8Array(value)) return { [bytesKey]: wrapBytes(value).toString("base64") };
  if (ancestors.has(value)) throw new InvalidArgumentError(`${path} is a circular reference`);
  ancestors.add(value);
  const converted = Array.isArray(value)
    ? Array.from(value, (element, index) => convertValue(`${path}[${index}]`, element, ancestors))
    : convertObject(path, value, ancestors);
  ancestors.delete(value);
  return converted;
}

function convertObject(path: string, value: unknown, ancestors: Set<unknown>): object {
  if (getTypeName(value) !== "object") throw createTypeError(path, value, "a JSON value or a Uint8Array");
  refuseCustomJson(path, value);
  if (isEncodedBytes(value)) throw new InvalidArgumentError(`${path} has the reserved property ${bytesKey}`);
  const entries = Object.entries(value as object).filter(([, property]) => property !== undefined);
  return Object.fromEntries(
    entries.map(([key, property]) => [key, convertValue(`${path}.${key}`, property, ancestors)]),
  );
}

function validateNumber(path: string, value: number): number {
  if (!Number.isFinite(value)) throw new InvalidArgumentError(`${path} is ${value}; expected a finite number`);
  if (Math.abs(value) > Number.MAX_SAFE_INTEGER && Math.abs(value) < minExponentialNumber) {
    throw new InvalidArgumentError(`${path} is ${value}; expected an integer of magnitude below 2^53, or a string`);
  }
  return value;
}
