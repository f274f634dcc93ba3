// The token API. docs/security.md defines it.
import { OutcomeUnknownError, UnavailableError } from "./errors.js";
import type { FieldReader, FieldWriter } from "./protobuf.js";
import type * as pb from "./protocol.js";
import type * as types from "./types.js";

type SendRequest<Request, Response> = (request: Request, timeoutMs: number) => Promise<Response>;

export function writeIssueToken(writer: FieldWriter, request: pb.IssueTokenRequest): void {
  writer.writeBytes(1, request.name);
  writer.writeBytes(2, request.role);
  writer.writeBytes(3, request.prefix ?? "");
  writer.writeInteger(4, request.ttlMs);
  writer.writeBytes(5, request.retrySecret);
}

export function writeRevokeToken(writer: FieldWriter, request: pb.RevokeTokenRequest): void {
  writer.writeBytes(1, request.name);
  writer.writeInteger(2, Number(request.tokenId === ""));
  writer.writeBytes(3, request.tokenId);
}

export function writeListTokens(writer: FieldWriter, request: { cursor: string }): void {
  writer.writeBytes(1, request.cursor);
}

export function decodeIssuedToken(reader: FieldReader): types.IssuedToken {
  const issued: types.IssuedToken = { token: "" };
  while (reader.readField()) {
    if (reader.fieldNumber === 1) issued.token = reader.getString();
    else if (reader.fieldNumber === 2) issued.expiryTime = new Date(reader.integer / 1000);
  }
  return issued;
}

export function decodeRevocation(reader: FieldReader): pb.RevokeTokenResponse {
  const response = { revoked: false, tokenId: "" };
  while (reader.readField()) {
    if (reader.fieldNumber === 1) response.revoked = reader.integer !== 0;
    else if (reader.fieldNumber === 2) response.tokenId = reader.getString();
  }
  return response;
}

export function decodeTokenPage(reader: FieldReader): pb.ListTokensResponse {
  const page: pb.ListTokensResponse = { tokens: [], cursor: "" };
  while (reader.readField()) {
    if (reader.fieldNumber === 1) page.tokens.push(decodeTokenSummary(reader.getMessage()));
    else if (reader.fieldNumber === 2) page.cursor = reader.getString();
  }
  return page;
}

function decodeTokenSummary(reader: FieldReader): types.TokenSummary {
  const summary: types.TokenSummary = { name: "", role: "metrics", prefix: "" };
  while (reader.readField()) {
    if (reader.fieldNumber === 1) summary.name = reader.getString();
    else if (reader.fieldNumber === 2) summary.role = reader.getString() as types.Role;
    else if (reader.fieldNumber === 3) summary.prefix = reader.getString();
    else if (reader.fieldNumber === 4) summary.expiryTime = new Date(reader.integer / 1000);
  }
  return summary;
}

/** All attempts have one `retrySecret`, so they return the same token. */
export async function issueToken(
  sendRequest: SendRequest<pb.IssueTokenRequest, types.IssuedToken>,
  request: Omit<pb.IssueTokenRequest, "retrySecret">,
  timeoutMs: number,
): Promise<types.IssuedToken> {
  const retrySecret = Buffer.from(crypto.getRandomValues(new Uint8Array(24))).toString("hex");
  try {
    return await sendRequest({ ...request, retrySecret }, timeoutMs);
  } catch (cause) {
    if (!(cause instanceof UnavailableError || cause instanceof OutcomeUnknownError)) throw cause;
    const message = `token ${JSON.stringify(request.name)} may exist; revoke it and issue it again: ${cause.message}`;
    throw new OutcomeUnknownError(message, "", { cause });
  }
}

/** Names the token by its ID, so that no delayed attempt can revoke a later token with the same name. */
export async function revokeToken(
  sendRequest: SendRequest<pb.RevokeTokenRequest, pb.RevokeTokenResponse>,
  name: string,
  timeoutMs: number,
): Promise<boolean> {
  const deadline = performance.now() + timeoutMs;
  const { revoked, tokenId } = await sendRequest({ name, tokenId: "" }, timeoutMs);
  try {
    await sendRequest({ name, tokenId }, Math.max(1, Math.ceil(deadline - performance.now())));
    return revoked;
  } catch (cause) {
    const message = `the revocation of token ${JSON.stringify(name)} is not confirmed; repeat it: ${String(cause)}`;
    throw new OutcomeUnknownError(message, "", { cause });
  }
}
