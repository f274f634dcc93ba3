// The idempotent history transactions of the OpenAI Agents SDK. A control message records each applied one.
import { createHash } from "node:crypto";
import { isDeepStrictEqual } from "node:util";
import { type SessionHistoryTransactionArgs, UserError } from "@openai/agents";
import { decodeControl, encodeControl } from "./agent-history.js";
import { decodeItem, encodeItems } from "./agent-items.js";
import type { Message } from "./types.js";
import { getTypeName, validateObject, validateString } from "./validation.js";

/** An append has an empty `expectedSuffix`. */
interface EncodedTransaction {
  operationId: string;
  type: string;
  expectedSuffix: string[];
  replacement: string[];
}

export function encodeTransaction(args: SessionHistoryTransactionArgs): EncodedTransaction {
  validateObject("args", args);
  const { operationId, transaction } = args;
  validateString("operationId", operationId);
  if (operationId.trim() === "") throw new UserError("operationId is blank; expected a non-empty string");
  validateObject("transaction", transaction);
  const { type } = transaction;
  switch (type) {
    case "append_items":
      return { operationId, type, expectedSuffix: [], replacement: encodeItems(transaction.items) };
    case "replace_suffix": {
      const expectedSuffix = encodeItems(transaction.expectedSuffix, "expectedSuffix");
      return { operationId, type, expectedSuffix, replacement: encodeItems(transaction.replacement, "replacement") };
    }
    default:
      throw new UserError(`transaction.type is ${JSON.stringify(type)}; expected "append_items" or "replace_suffix"`);
  }
}

/** Returns the messages after `transaction`, which are `messages` if it has been applied before. */
export function applyTransaction(messages: Buffer[], transaction: EncodedTransaction): Message[] {
  const { operationId, expectedSuffix, replacement } = transaction;
  const digest = computeDigest(transaction);
  const applied = messages.map(decodeControl).find((control) => control?.[1] === operationId);
  if (applied?.[2] === digest) return messages;
  const operationName = `operation ${JSON.stringify(operationId)}`;
  if (applied) throw new UserError(`${operationName} was already applied with a different transaction`);

  const itemIndexes = messages.flatMap((message, index) => (decodeItem(message) ? index : []));
  const suffixIndex = itemIndexes[itemIndexes.length - expectedSuffix.length] ?? messages.length;
  const suffix = messages.slice(suffixIndex);
  const actualItems = suffix.flatMap((message) => decodeItem(message) ?? []);
  const expectedItems = expectedSuffix.map((message) => decodeItem(Buffer.from(message)));
  if (!isDeepStrictEqual(actualItems, expectedItems)) {
    throw new UserError(`the history's suffix no longer matches the expectedSuffix of ${operationName}`);
  }
  const keptMessages = [...messages.slice(0, suffixIndex), ...suffix.filter((message) => !decodeItem(message))];
  return [...keptMessages, encodeControl("transaction", operationId, digest), ...replacement];
}

/** The digest does not depend on the order of an item's properties. */
function computeDigest({ type, expectedSuffix, replacement }: EncodedTransaction): string {
  const hash = createHash("sha256").update(`${type} ${expectedSuffix.length}`);
  for (const message of [...expectedSuffix, ...replacement]) {
    hash.update(JSON.stringify(JSON.parse(message, sortProperties)));
  }
  return hash.digest("base64url");
}

function sortProperties(_: string, value: unknown): unknown {
  if (getTypeName(value) !== "object") return value;
  return Object.fromEntries(Object.entries(value as object).sort(([a], [b]) => (a < b ? -1 : 1)));
}
