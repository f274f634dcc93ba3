import * as errors from "./errors.js";
import * as pb from "./protocol.js";

export { pb };

/** Returns a Buffer that shares the memory of `bytes`. */
export function wrapBytes(bytes: Uint8Array): Buffer {
  return Buffer.from(bytes.buffer, bytes.byteOffset, bytes.length);
}

export function createFailure(message: string, code = pb.ErrorCode.ERROR_CODE_UNAVAILABLE): pb.Error {
  return {
    code,
    message,
    retryAfterMs: 0,
    currentVersion: 0,
    route: undefined,
    isExpired: false,
    expectedSequence: 0,
    isFenced: false,
  };
}

/** Reports whether another replica should be tried. */
export function isLeaderFailure(failure: pb.Error): boolean {
  return (
    failure.code === pb.ErrorCode.ERROR_CODE_NOT_LEADER ||
    (failure.code === pb.ErrorCode.ERROR_CODE_UNAVAILABLE && !isOverload(failure)) ||
    (failure.code === pb.ErrorCode.ERROR_CODE_OUTCOME_UNKNOWN && !failure.isExpired && !failure.isFenced)
  );
}

/** Reports whether a node refused the request, without effect, because it has too much work. */
export function isOverload({ code, retryAfterMs }: pb.Error): boolean {
  return code === pb.ErrorCode.ERROR_CODE_UNAVAILABLE && retryAfterMs > 0;
}

export function isBackpressure(failure: pb.Error): boolean {
  return failure.code === pb.ErrorCode.ERROR_CODE_BUFFER_FULL || isOverload(failure);
}

export function isAccessFailure({ code }: pb.Error): boolean {
  return code === pb.ErrorCode.ERROR_CODE_UNAUTHENTICATED || code === pb.ErrorCode.ERROR_CODE_PERMISSION_DENIED;
}

const errorClasses: Partial<Record<pb.ErrorCode, new (message: string) => errors.QcommitError>> = {
  [pb.ErrorCode.ERROR_CODE_INVALID_ARGUMENT]: errors.InvalidArgumentError,
  [pb.ErrorCode.ERROR_CODE_TOO_LARGE]: errors.TooLargeError,
  [pb.ErrorCode.ERROR_CODE_UNAUTHENTICATED]: errors.UnauthenticatedError,
  [pb.ErrorCode.ERROR_CODE_PERMISSION_DENIED]: errors.PermissionDeniedError,
  [pb.ErrorCode.ERROR_CODE_NOT_FOUND]: errors.NotFoundError,
  [pb.ErrorCode.ERROR_CODE_COMMIT_ID_REUSED]: errors.CommitIdReusedError,
  [pb.ErrorCode.ERROR_CODE_WRITER_FENCED]: errors.WriterFencedError,
  [pb.ErrorCode.ERROR_CODE_SESSION_CLOSED]: errors.SessionClosedError,
  [pb.ErrorCode.ERROR_CODE_STORE_UNAVAILABLE]: errors.StoreUnavailableError,
  [pb.ErrorCode.ERROR_CODE_DATA_LOSS]: errors.DataLossError,
};

/** Converts the failure of a request that had no effect. */
export function convertFailure(failure: pb.Error): errors.QcommitError {
  const { code, message, currentVersion, retryAfterMs, expectedSequence } = failure;
  if (code === pb.ErrorCode.ERROR_CODE_SEQUENCE_GAP) return new errors.SequenceGapError(message, expectedSequence);
  if (code === pb.ErrorCode.ERROR_CODE_VERSION_CONFLICT)
    return new errors.VersionConflictError(message, currentVersion);
  if (code === pb.ErrorCode.ERROR_CODE_BUFFER_FULL) return new errors.BufferFullError(message, retryAfterMs);
  return new (errorClasses[code] ?? errors.UnavailableError)(message);
}

/** Returns the field of a response that belongs to the request's operation. */
export function getResult<Name extends keyof pb.Results>(
  response: pb.Response,
  name: Name,
): NonNullable<pb.Response[Name]> {
  const result = response[name];
  if (result === undefined) throw new Error(`response ${response.id} has neither ${name} nor error`);
  return result;
}
