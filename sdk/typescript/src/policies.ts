// The policies and the usage of prefixes. docs/tenants.md defines them.
import { InvalidArgumentError, OutcomeUnknownError, VersionConflictError } from "./errors.js";
import type { FieldReader, FieldWriter } from "./protobuf.js";
import type * as pb from "./protocol.js";
import type * as types from "./types.js";

export function writePrefix(writer: FieldWriter, request: { prefix: string }): void {
  writer.writeBytes(1, request.prefix);
}

export function writeSetPolicy(writer: FieldWriter, request: pb.SetPolicyRequest): void {
  writer.writeBytes(1, request.prefix);
  writer.writeInteger(2, request.retentionMs);
  if (request.readOnly !== undefined) writer.writeInteger(3, Number(request.readOnly));
  if (request.hold !== undefined) writer.writeInteger(4, Number(request.hold));
  writer.writeInteger(5, request.maxBytes);
  writer.writeInteger(6, request.maxCommitsPerS);
  writer.writeInteger(7, request.expectedRevision);
}

export function decodePolicy(reader: FieldReader): pb.PolicyResponse {
  const policy: types.Policy = {
    prefix: "",
    retentionMs: 0,
    readOnly: false,
    hold: false,
    maxBytes: 0,
    maxCommitsPerS: 0,
    inherited: [],
  };
  let revision = 0;
  while (reader.readField()) {
    if (reader.fieldNumber === 1) policy.prefix = reader.getString();
    else if (reader.fieldNumber === 2) policy.retentionMs = reader.integer;
    else if (reader.fieldNumber === 3) policy.readOnly = reader.integer !== 0;
    else if (reader.fieldNumber === 4) policy.hold = reader.integer !== 0;
    else if (reader.fieldNumber === 5) policy.maxBytes = reader.integer;
    else if (reader.fieldNumber === 6) policy.maxCommitsPerS = reader.integer;
    else if (reader.fieldNumber === 7) policy.inherited.push(decodePolicy(reader.getMessage()).policy);
    else if (reader.fieldNumber === 8) revision = reader.integer;
  }
  return { policy, revision };
}

export function decodeUsage(reader: FieldReader): types.Usage {
  const usage = { sessionCount: 0, sizeBytes: 0, overheadBytes: 0, damagedSessionCount: 0 };
  while (reader.readField()) {
    if (reader.fieldNumber === 1) usage.sessionCount = reader.integer;
    else if (reader.fieldNumber === 2) usage.sizeBytes = reader.integer;
    else if (reader.fieldNumber === 3) usage.damagedSessionCount = reader.integer;
    else if (reader.fieldNumber === 4) usage.overheadBytes = reader.integer;
  }
  return usage;
}

/** Sends `change` with the current revision, so that no delayed attempt can take effect after the call. */
export async function changePolicy(
  sendRequest: (operation: pb.Operation, timeoutMs: number) => Promise<pb.PolicyResponse>,
  change: pb.SetPolicyRequest,
  timeoutMs: number,
): Promise<types.Policy> {
  const deadline = performance.now() + timeoutMs;
  const getRemainingMs = () => Math.max(1, Math.ceil(deadline - performance.now()));
  for (let isSent = false; ;) {
    try {
      const { revision } = await sendRequest({ getPolicy: { prefix: change.prefix } }, getRemainingMs());
      isSent = true;
      return (await sendRequest({ setPolicy: { ...change, expectedRevision: revision } }, getRemainingMs())).policy;
    } catch (cause) {
      if (cause instanceof InvalidArgumentError || !isSent) throw cause;
      if (cause instanceof VersionConflictError && performance.now() < deadline) continue;
      const message = `the change of the policy may take effect; repeat it: ${String(cause)}`;
      throw new OutcomeUnknownError(message, "", { cause });
    }
  }
}
