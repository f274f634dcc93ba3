import { IncompleteDeleteError } from "./errors.js";
import type { DeletePrefixResponse } from "./protocol.js";
import type { DeletePrefixOptions, DeletePrefixResult } from "./types.js";

/** Sends the requests of one prefix delete. A node selects and deletes the sessions of each. */
export async function deletePages(
  sendRequest: (cursor: string, dryRun: boolean) => Promise<DeletePrefixResponse>,
  options: DeletePrefixOptions,
): Promise<DeletePrefixResult> {
  // A dry run fixes the operation's start before any session is deleted, so that every request can be retried.
  const { startCursor } = await sendRequest(options.cursor ?? "", true);
  const total = { matchedCount: 0, deletedCount: 0, skippedCount: 0, startCursor };
  let continuationCursor = startCursor;
  for (let cursor = startCursor; cursor !== "";) {
    // A continuation starts at the first page with a skipped session, so that its result has the whole count.
    if (total.skippedCount === 0) continuationCursor = cursor;
    const page = await sendRequest(cursor, options.dryRun ?? false).catch((cause: unknown) => {
      if (options.dryRun) throw cause;
      const message = `the prefix delete is incomplete after at least ${total.deletedCount} sessions: ${String(cause)}`;
      throw new IncompleteDeleteError(message, continuationCursor, { cause });
    });
    total.matchedCount += page.matchedCount;
    total.deletedCount += page.deletedCount;
    total.skippedCount += page.skippedCount;
    cursor = page.cursor;
  }
  return total;
}
