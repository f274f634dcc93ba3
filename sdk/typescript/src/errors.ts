/** The `code` of a {@link QcommitError}. */
export type ErrorCode =
  | "invalid_argument"
  | "too_large"
  | "unauthenticated"
  | "permission_denied"
  | "not_found"
  | "version_conflict"
  | "commit_id_reused"
  | "writer_fenced"
  | "session_closed"
  | "sequence_gap"
  | "buffer_full"
  | "unavailable"
  | "store_unavailable"
  | "data_loss"
  | "outcome_unknown"
  | "history_changed";

/**
 * The base class of every error of a request. Only {@link OutcomeUnknownError} leaves open whether a write took effect.
 */
export abstract class QcommitError extends Error {
  abstract readonly code: ErrorCode;
  override readonly name = this.constructor.name;
}

/** A field has an invalid value. */
export class InvalidArgumentError extends QcommitError {
  readonly code = "invalid_argument";
}

/** A field exceeds its size limit. */
export class TooLargeError extends QcommitError {
  readonly code = "too_large";
}

/** The token is missing or unknown. */
export class UnauthenticatedError extends QcommitError {
  readonly code = "unauthenticated";
}

/** The token's role or prefix does not permit the request. */
export class PermissionDeniedError extends QcommitError {
  readonly code = "permission_denied";
}

/** The session does not exist. */
export class NotFoundError extends QcommitError {
  readonly code = "not_found";
}

/** The session's version differs from `expectedVersion`. */
export class VersionConflictError extends QcommitError {
  readonly code = "version_conflict";

  /** `currentVersion` is 0 if the session does not exist. */
  constructor(
    message: string,
    readonly currentVersion: number,
  ) {
    super(message);
  }
}

/** `commitId` was used before with other content. */
export class CommitIdReusedError extends QcommitError {
  readonly code = "commit_id_reused";
}

/** `writerEpoch` is not the session's current epoch: another writer was acquired, or the session was deleted. */
export class WriterFencedError extends QcommitError {
  readonly code = "writer_fenced";
}

/** The session is closed, and accepts no message and no new writer. */
export class SessionClosedError extends QcommitError {
  readonly code = "session_closed";
}

/** `sequence` is above `expectedSequence`, which the session accepts next. */
export class SequenceGapError extends QcommitError {
  readonly code = "sequence_gap";

  constructor(
    message: string,
    readonly expectedSequence: number,
  ) {
    super(message);
  }
}

/** The cluster's buffer is full, or the client is at `maxInFlightCount` or `maxInFlightBytes`. */
export class BufferFullError extends QcommitError {
  readonly code = "buffer_full";

  constructor(
    message: string,
    readonly retryAfterMs: number,
  ) {
    super(message);
  }
}

/** The request had no effect: no leader answered before the timeout, the abort signal or `close`. */
export class UnavailableError extends QcommitError {
  readonly code = "unavailable";
}

/** A read requires the object store, which is unreachable. */
export class StoreUnavailableError extends QcommitError {
  readonly code = "store_unavailable";
}

/** The messages are damaged or missing in the bucket, so a retry does not help. */
export class DataLossError extends QcommitError {
  readonly code = "data_loss";
}

/**
 * The write may have taken effect. Repeat it with `commitId` within the deduplication window to get its result. A
 * commit with a `sequence` has an empty `commitId`, and is repeated with that sequence.
 */
export class OutcomeUnknownError extends QcommitError {
  readonly code = "outcome_unknown";
  /** The writer was fenced during the retries of a `sequence`, so only a read can tell the outcome. */
  isFenced = false;

  constructor(
    message: string,
    readonly commitId: string,
    options?: ErrorOptions,
  ) {
    super(message, options);
  }
}

/** `deletePrefix` may have deleted some of the sessions. Call it with `cursor` to continue. */
export class IncompleteDeleteError extends OutcomeUnknownError {
  constructor(
    message: string,
    readonly cursor: string,
    options?: ErrorOptions,
  ) {
    super(message, "", options);
  }
}

/** The session was deleted or truncated, or unread messages were trimmed, between two pages. */
export class HistoryChangedError extends QcommitError {
  readonly code = "history_changed";
}
