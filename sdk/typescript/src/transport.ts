import type * as pb from "./protocol.js";
import type { ListOptions, RequestOptions, SessionList, WriteOptions } from "./types.js";

/** Carries a client's validated requests to the cluster, and retries each until it has a result or a timeout. */
export interface Transport {
  /** Computes the XXH64 hash of a session ID. */
  hashId(sessionId: string): bigint;
  /** `key` is the ID of the operation's session, or its prefix. */
  execute(operation: pb.Operation, key: string, options: WriteOptions): Promise<pb.Response>;
  list(options: ListOptions): Promise<SessionList>;
  flush(sessionId: string | undefined, options: RequestOptions): Promise<void>;
  /** Fails the incomplete requests. */
  close(): void;
}
