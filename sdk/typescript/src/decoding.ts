// The messages from a node. The field numbers are those of sessions.proto, and other fields are skipped.
import { FieldReader } from "./protobuf.js";
import * as pb from "./protocol.js";
import type * as types from "./types.js";
import { createFailure } from "./wire.js";

const emptyBuffer = Buffer.alloc(0);

/** The messages of a page share the memory of `message`. */
export function decodeBatch(message: Buffer): pb.ResponseBatch {
  const reader = new FieldReader(message);
  const batch: pb.ResponseBatch = { responses: [] };
  while (reader.readField()) {
    if (reader.fieldNumber === 1) batch.responses.push(decodeResponse(reader.getMessage()));
    else if (reader.fieldNumber === 3) batch.error = decodeError(reader.getMessage());
    else if (reader.fieldNumber === 4) batch.routes = decodeRoutes(reader.getMessage());
    else if (reader.fieldNumber === 5) {
      batch.announcedRoutes ??= [];
      batch.announcedRoutes.push(decodeRoute(reader.getMessage()));
    } else if (reader.fieldNumber === 10) (batch.pushes ??= []).push(decodePush(reader.getMessage()));
    else if (reader.fieldNumber === 11) batch.endedIds = (batch.endedIds ?? []).concat(reader.getIntegers());
  }
  return batch;
}

function decodePush(reader: FieldReader): pb.Push {
  const push: pb.Push = { ids: [], name: "read", body: emptyBuffer };
  while (reader.readField()) {
    if (reader.fieldNumber === 1) push.ids = push.ids.concat(reader.getIntegers());
    else if (reader.fieldNumber === 2 || reader.fieldNumber === 3) push.body = reader.getBytes();
    if (reader.fieldNumber === 3) push.name = "watchPrefix";
  }
  return push;
}

const resultDecoders = {
  commit: decodeCommit,
  delete: decodeDelete,
  deletePrefix: decodeDeletePrefix,
  read: decodeRead,
  stat: decodeStat,
  list: decodeList,
  flush: () => ({}),
  watchPrefix: decodeChanges,
};

/** Decodes a push, an event, or the body of a successful HTTP response. */
export function decodeResult(name: keyof typeof resultDecoders, body: Buffer): pb.Response {
  const reader = new FieldReader(body);
  // A computed property name is slow, and pushed pages are frequent.
  return name === "read" ? { id: 0, read: decodeRead(reader) } : { id: 0, [name]: resultDecoders[name](reader) };
}

export function decodeFailure(body: Buffer): pb.Error {
  return decodeError(new FieldReader(body));
}

function convertTime(microseconds: number): Date {
  return new Date(microseconds / 1000);
}

function decodeResponse(reader: FieldReader): pb.Response {
  const response: pb.Response = { id: 0 };
  while (reader.readField()) {
    if (reader.fieldNumber === 1) response.id = reader.integer;
    else if (reader.fieldNumber === 2) response.commit = decodeCommit(reader.getMessage());
    else if (reader.fieldNumber === 3) response.delete = decodeDelete(reader.getMessage());
    else if (reader.fieldNumber === 4) response.read = decodeRead(reader.getMessage());
    else if (reader.fieldNumber === 5) response.stat = decodeStat(reader.getMessage());
    else if (reader.fieldNumber === 6) response.listPartition = decodeListPartition(reader.getMessage());
    else if (reader.fieldNumber === 7) response.flushPartition = decodeFlushPartition(reader.getMessage());
    else if (reader.fieldNumber === 8) response.error = decodeError(reader.getMessage());
    else if (reader.fieldNumber === 9) response.deletePrefix = decodeDeletePrefix(reader.getMessage());
    else if (reader.fieldNumber === 15) response.withholdsCredit = reader.integer !== 0;
    else if (reader.fieldNumber === 12) response.watchPrefix = decodeChanges(reader.getMessage());
    else if (reader.fieldNumber === 13) response.isSubscribed = reader.integer !== 0;
  }
  return response;
}

function decodeCommit(reader: FieldReader): types.CommitResult {
  const result: types.CommitResult = { version: 0, firstIndex: 0, nextIndex: 0, commitTime: new Date(0) };
  while (reader.readField()) {
    if (reader.fieldNumber === 1) result.version = reader.integer;
    else if (reader.fieldNumber === 2) result.firstIndex = reader.integer;
    else if (reader.fieldNumber === 3) result.nextIndex = reader.integer;
    else if (reader.fieldNumber === 4) result.commitTime.setTime(reader.integer / 1000);
    else if (reader.fieldNumber === 5) result.writerEpoch = reader.integer;
    else if (reader.fieldNumber === 6) result.duplicate = reader.integer !== 0;
  }
  return result;
}

function decodeDelete(reader: FieldReader): { deleted: boolean } {
  let deleted = false;
  while (reader.readField()) {
    if (reader.fieldNumber === 1) deleted = reader.integer !== 0;
  }
  return { deleted };
}

function decodeDeletePrefix(reader: FieldReader): pb.DeletePrefixResponse {
  const page = { matchedCount: 0, deletedCount: 0, skippedCount: 0, cursor: "", startCursor: "" };
  while (reader.readField()) {
    if (reader.fieldNumber === 1) page.matchedCount = reader.integer;
    else if (reader.fieldNumber === 2) page.deletedCount = reader.integer;
    else if (reader.fieldNumber === 3) page.skippedCount = reader.integer;
    else if (reader.fieldNumber === 4) page.cursor = reader.getString();
    else if (reader.fieldNumber === 5) page.startCursor = reader.getString();
  }
  return page;
}

function decodeRead(reader: FieldReader): types.Page {
  const page: types.Page = { messages: [], firstIndex: 0, nextIndex: 0, version: 0, hasMore: false, rewriteVersion: 0 };
  while (reader.readField()) {
    if (reader.fieldNumber === 1) page.messages.push(reader.getBytes());
    else if (reader.fieldNumber === 2) page.firstIndex = reader.integer;
    else if (reader.fieldNumber === 3) page.nextIndex = reader.integer;
    else if (reader.fieldNumber === 4) page.version = reader.integer;
    else if (reader.fieldNumber === 5) page.hasMore = reader.integer !== 0;
    else if (reader.fieldNumber === 6) page.rewriteVersion = reader.integer;
    else if (reader.fieldNumber === 8) page.commitTimes = reader.getIntegers().map(convertTime);
    else if (reader.fieldNumber === 9) page.clusterId = reader.getFixed64().toString(16).padStart(16, "0");
    else if (reader.fieldNumber === 10) page.closed = reader.integer !== 0;
    else if (reader.fieldNumber === 11) page.metadata = reader.getBytes();
    else if (reader.fieldNumber === 12) page.truncated = reader.integer !== 0;
    else if (reader.fieldNumber === 13) page.knownVersion = reader.integer;
  }
  return page;
}

function decodeChanges(reader: FieldReader): types.ChangePage {
  const page: types.ChangePage = { changes: [], cursor: "", deletesMissing: false };
  while (reader.readField()) {
    if (reader.fieldNumber === 1) page.changes.push(decodeChange(reader.getMessage()));
    else if (reader.fieldNumber === 2) page.cursor = reader.getString();
    else if (reader.fieldNumber === 3) page.deletesMissing = reader.integer !== 0;
  }
  return page;
}

function decodeChange(reader: FieldReader): types.SessionChange {
  const change: types.SessionChange = {
    sessionId: "",
    version: 0,
    updateTime: new Date(0),
    deleted: false,
    firstIndex: 0,
    nextIndex: 0,
    rewriteVersion: 0,
    closed: false,
  };
  while (reader.readField()) {
    if (reader.fieldNumber === 1) change.sessionId = reader.getString();
    else if (reader.fieldNumber === 2) change.version = reader.integer;
    else if (reader.fieldNumber === 3) change.updateTime = convertTime(reader.integer);
    else if (reader.fieldNumber === 4) change.deleted = reader.integer !== 0;
    else if (reader.fieldNumber === 5) change.firstIndex = reader.integer;
    else if (reader.fieldNumber === 6) change.nextIndex = reader.integer;
    else if (reader.fieldNumber === 7) change.rewriteVersion = reader.integer;
    else if (reader.fieldNumber === 8) change.closed = reader.integer !== 0;
  }
  return change;
}

function decodeStat(reader: FieldReader): types.SessionStatus {
  const status: types.SessionStatus = {
    version: 0,
    firstIndex: 0,
    nextIndex: 0,
    updateTime: new Date(0),
    flushed: false,
  };
  while (reader.readField()) {
    if (reader.fieldNumber === 1) status.version = reader.integer;
    else if (reader.fieldNumber === 2) status.firstIndex = reader.integer;
    else if (reader.fieldNumber === 3) status.nextIndex = reader.integer;
    else if (reader.fieldNumber === 4) status.updateTime = convertTime(reader.integer);
    else if (reader.fieldNumber === 5) status.flushed = reader.integer !== 0;
    else if (reader.fieldNumber === 6) status.metadata = Buffer.from(reader.getBytes());
    else if (reader.fieldNumber === 7) status.closed = reader.integer !== 0;
    else if (reader.fieldNumber === 8) status.ttlMs = reader.integer;
    else if (reader.fieldNumber === 9) status.writerEpoch = reader.integer;
    else if (reader.fieldNumber === 10) status.sequence = reader.integer;
    else if (reader.fieldNumber === 11) status.sizeBytes = reader.integer;
  }
  return status;
}

function decodeList(reader: FieldReader): types.SessionList {
  const page: types.SessionList = { sessions: [], cursor: undefined };
  while (reader.readField()) {
    if (reader.fieldNumber === 1) {
      const { sessionId, version, updateTime, metadata } = decodeSummary(reader.getMessage());
      page.sessions.push({ sessionId, version, updateTime, metadata });
    } else if (reader.fieldNumber === 2) page.cursor = reader.getString();
  }
  return page;
}

function decodeListPartition(reader: FieldReader): pb.ListPartitionResponse {
  const page: pb.ListPartitionResponse = { sessions: [], hasMore: false, lastHash: 0n, nextVersion: 0 };
  while (reader.readField()) {
    if (reader.fieldNumber === 1) page.sessions.push(decodeSummary(reader.getMessage()));
    else if (reader.fieldNumber === 2) page.hasMore = reader.integer !== 0;
    else if (reader.fieldNumber === 3) page.lastHash = reader.getFixed64();
    else if (reader.fieldNumber === 4) page.lastScannedId = reader.getString();
    else if (reader.fieldNumber === 5) page.nextVersion = reader.integer;
  }
  return page;
}

function decodeSummary(reader: FieldReader): pb.SessionSummary {
  let metadata: Buffer | undefined;
  let sortPrefix = "";
  let sessionId = "";
  let version = 0;
  let updateTime = 0;
  while (reader.readField()) {
    if (reader.fieldNumber === 1) sessionId = reader.getString();
    else if (reader.fieldNumber === 2) version = reader.integer;
    else if (reader.fieldNumber === 3) updateTime = reader.integer;
    else if (reader.fieldNumber === 4) metadata = Buffer.from(reader.getBytes());
    else if (reader.fieldNumber === 5) sortPrefix = reader.getString();
  }
  return { sessionId, version, updateTime: convertTime(updateTime), metadata, sortPrefix };
}

function decodeFlushPartition(reader: FieldReader): { lastHash: bigint } {
  let lastHash = 0n;
  while (reader.readField()) {
    if (reader.fieldNumber === 1) lastHash = reader.getFixed64();
  }
  return { lastHash };
}

function decodeError(reader: FieldReader): pb.Error {
  const error = createFailure("", pb.ErrorCode.ERROR_CODE_UNSPECIFIED);
  while (reader.readField()) {
    // eslint-disable-next-line @typescript-eslint/no-unsafe-enum-assignment -- convertFailure handles unknown codes.
    if (reader.fieldNumber === 1) error.code = reader.integer;
    else if (reader.fieldNumber === 2) error.message = reader.getString();
    else if (reader.fieldNumber === 3) error.retryAfterMs = reader.integer;
    else if (reader.fieldNumber === 4) error.currentVersion = reader.integer;
    else if (reader.fieldNumber === 5) error.route = decodeRoute(reader.getMessage());
    else if (reader.fieldNumber === 6) error.isExpired = reader.integer !== 0;
    else if (reader.fieldNumber === 8) error.expectedSequence = reader.integer;
    else if (reader.fieldNumber === 9) error.isFenced = reader.integer !== 0;
  }
  return error;
}

function decodeRoutes(reader: FieldReader): pb.Routes {
  const map: pb.Routes = { routes: [], hasGateways: false, clusterId: 0n, originId: 0n };
  while (reader.readField()) {
    if (reader.fieldNumber === 1) map.routes.push(decodeRoute(reader.getMessage()));
    else if (reader.fieldNumber === 2) map.hasGateways = reader.integer !== 0;
    else if (reader.fieldNumber === 3) map.clusterId = reader.getFixed64();
    else if (reader.fieldNumber === 4) map.originId = reader.getFixed64();
  }
  return map;
}

function decodeRoute(reader: FieldReader): pb.Route {
  const addresses: string[] = [];
  const route: pb.Route = {
    firstHash: 0n,
    lastHash: 0n,
    addresses,
    leaderAddress: "",
    isSenderLeading: false,
    fallbackAddresses: [],
  };
  while (reader.readField()) {
    if (reader.fieldNumber === 1) route.firstHash = reader.getFixed64();
    else if (reader.fieldNumber === 2) route.lastHash = reader.getFixed64();
    else if (reader.fieldNumber === 3) addresses.push(reader.getString());
    else if (reader.fieldNumber === 4) route.leaderAddress = reader.getString();
    else if (reader.fieldNumber === 5) route.isSenderLeading = reader.integer !== 0;
    else if (reader.fieldNumber === 6) route.fallbackAddresses.push(reader.getString());
  }
  return route;
}
