import type * as pb from "./protocol.js";
import type { CommitOptions, Message } from "./types.js";
import { convertMessages } from "./validation.js";

/**
 * Validates and copies `messages`. Every request has the same properties in the same order, which keeps the encoder's
 * property accesses fast.
 */
export function createCommitRequest(
  sessionId: string,
  commitId: string,
  messages: readonly Message[],
  options: CommitOptions,
): pb.CommitRequest {
  const converted = convertMessages(messages);
  return {
    sessionId,
    messages: converted.messages,
    messageSizes: converted.messageSizes,
    commitId,
    expectedVersion: options.expectedVersion,
    truncateFrom: options.truncateFrom,
    trimBefore: options.trimBefore,
    metadata: options.metadata === undefined ? undefined : Buffer.from(options.metadata),
    acquireWriter: options.acquireWriter,
    writerEpoch: options.writerEpoch,
    sequence: options.sequence,
    close: options.close,
    ttlMs: options.ttlMs,
    ownsEpoch: undefined,
  };
}
