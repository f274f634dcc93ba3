import type * as pb from "./protocol.js";
import type { ListOptions, RequestOptions, SessionList, WriteOptions } from "./types.js";

/** The response to one request, and the pages that the node pushes after it. */
export interface Subscription {
  /** Whether the next request must be a long poll, because the node's pushes may not arrive. */
  readonly needsLongPoll: boolean;
  /** Only the first call can fail. After the result undefined, the caller repeats its request from its position. */
  takePage(): Promise<pb.Response | undefined>;
  /** The caller must call it in the end, while no `takePage` is pending. */
  cancel(): void;
}

export interface CallOptions extends WriteOptions {
  isWriterBatch?: boolean;
}

/** Carries a client's validated requests to the cluster, and retries each until it has a result or a timeout. */
export interface Transport {
  /** Whether several writes to one session can be in flight together. */
  readonly canPipeline: boolean;
  /** Computes the XXH64 hash of a session ID. */
  hashId(sessionId: string): bigint;
  /** `key` is the ID of the operation's session, or its prefix. */
  execute(operation: pb.Operation, key: string, options: CallOptions): Promise<pb.Response>;
  /** Starts a `read` or a `watchPrefix` that may have `pushCredit`. */
  subscribe(operation: pb.Operation, key: string, options: RequestOptions): Subscription;
  list(options: ListOptions): Promise<SessionList>;
  flush(sessionId: string | undefined, options: RequestOptions): Promise<void>;
  /** Fails the incomplete requests. */
  close(): void;
}
