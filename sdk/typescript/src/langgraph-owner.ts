// With nested prefixes, the threads of two savers can have one session ID. Its first record names the actual one.
import { parseJson } from "./cached-session.js";
import type { QcommitClient } from "./client.js";
import { InvalidArgumentError, QcommitError } from "./errors.js";

export type ThreadOwner = [prefix: string, escapedThreadId: string];

/** A deletion that needs no proof of ownership must also work for a thread that cannot be read. */
const unreadableCodes = ["not_found", "data_loss", "store_unavailable", "unavailable", "permission_denied"];
const metadataStart = '{"langgraphPrefixSize":';

export class ForeignThreadError extends InvalidArgumentError {}

/** Accepts a session that was copied to another ID. */
export function checkOwner(stored: ThreadOwner | undefined, expected: ThreadOwner): void {
  if (!Array.isArray(stored) || stored[0] === expected[0] || stored.join("") !== expected.join("")) return;
  throw new ForeignThreadError(
    `thread ${JSON.stringify(expected[1])} of prefix ${JSON.stringify(expected[0])} has the session of thread ` +
      `${JSON.stringify(stored[1])} of prefix ${JSON.stringify(stored[0])}; use prefixes that do not start with each other`,
  );
}

/** Returns the metadata of a thread's session. Unlike the first record, it is readable without the object store. */
export function encodeOwnerMetadata([prefix]: ThreadOwner): string {
  return `${metadataStart}${Buffer.byteLength(prefix)}}`;
}

/** Reports whether another prefix that ends with a slash can give a thread the same session ID. */
function isAmbiguous([prefix, threadId]: ThreadOwner): boolean {
  return (prefix.slice(0, -1) + threadId.slice(0, -1)).includes("/");
}

/**
 * Refuses a removal unless the session is known to be that of `expected`. It reads only the metadata and the first
 * record, which may follow a begin marker. With `ownsUnmarked`, the caller claims a session that names no owner.
 */
export async function checkStoredOwner(
  client: QcommitClient,
  sessionId: string,
  expected: ThreadOwner,
  ownsUnmarked: boolean,
): Promise<void> {
  const needsOwner = !ownsUnmarked && isAmbiguous(expected);
  let ignoredCodes = needsOwner ? ["not_found"] : unreadableCodes;
  let hasOwner: boolean;
  try {
    const metadata = (await client.stat(sessionId)).metadata?.toString() ?? "";
    if (metadata === encodeOwnerMetadata(expected)) return;
    // Only the record distinguishes another saver's session from a copied one.
    if (metadata.startsWith(metadataStart)) ignoredCodes = ["not_found"];
    const { messages } = await client.readAll(sessionId, { limit: 2 });
    const owners = messages.map(
      (message) => (parseJson(String(message)) as { owner?: ThreadOwner } | undefined)?.owner,
    );
    for (const owner of owners) checkOwner(owner, expected);
    hasOwner = messages.length === 0 || owners.some(Array.isArray);
  } catch (error) {
    if (error instanceof QcommitError && ignoredCodes.includes(error.code)) return;
    throw error;
  }
  if (hasOwner || !needsOwner) return;
  throw new InvalidArgumentError(
    `thread ${JSON.stringify(expected[1])} has no stored owner, like those of SDK 0.3.0 or earlier, and may belong to a ` +
      `saver with another prefix than ${JSON.stringify(expected[0])}, so nothing was removed; ` +
      "pass ownsUnmarkedThreads: true to QcommitSaver if no other saver's prefix overlaps this one",
  );
}

export function ignoreForeignThread(error: unknown): undefined {
  if (error instanceof ForeignThreadError) return undefined;
  throw error;
}
