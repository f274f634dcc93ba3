// With nested prefixes, the threads of two savers can have one session ID. Its first record names the actual one.
import { parseJson } from "./cached-session.js";
import type { QcommitClient } from "./client.js";
import { InvalidArgumentError, QcommitError } from "./errors.js";

export type ThreadOwner = [prefix: string, escapedThreadId: string];

/** A deletion must also work for a thread that cannot be read. */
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

/** Like `checkOwner`, but reads only the metadata and the first record, which may follow a begin marker. */
export async function checkStoredOwner(client: QcommitClient, sessionId: string, expected: ThreadOwner): Promise<void> {
  let ignoredCodes = unreadableCodes;
  try {
    const metadata = (await client.stat(sessionId)).metadata?.toString();
    if (metadata === encodeOwnerMetadata(expected)) return;
    // Only the record distinguishes another saver's session from a copied one.
    if (metadata?.startsWith(metadataStart)) ignoredCodes = ["not_found"];
    for await (const { messages } of client.readPages(sessionId, { limit: 2 })) {
      for (const message of messages) {
        checkOwner((parseJson(String(message)) as { owner?: ThreadOwner } | undefined)?.owner, expected);
      }
      return;
    }
  } catch (error) {
    if (!(error instanceof QcommitError && ignoredCodes.includes(error.code))) throw error;
  }
}

export function ignoreForeignThread(error: unknown): undefined {
  if (error instanceof ForeignThreadError) return undefined;
  throw error;
}
