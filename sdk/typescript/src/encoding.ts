// The frames from a client. The field numbers are those of sessions.proto.
import { frameHeaderSize } from "./frames.js";
import { FieldWriter } from "./protobuf.js";
import type * as pb from "./protocol.js";

/** Bounds the tag and length of a message. */
const messageOverhead = 5;
/** Covers the fields of a typical request other than its messages. */
const requestOverhead = 256;
const listOrderRecent = 1;

/** Returns about the size of the encoded request. */
export function estimateSize({ commit, deletePrefix, watchPrefix }: pb.Operation): number {
  const cursor = (deletePrefix ?? watchPrefix)?.cursor;
  if (cursor) return requestOverhead + Buffer.byteLength(cursor);
  let size = requestOverhead + (commit?.metadata?.length ?? 0);
  if (commit) for (const messageSize of commit.messageSizes) size += messageOverhead + messageSize;
  return size;
}

export function encodeHello(
  token: string,
  requestsRoutes: boolean,
  gatewaySeed = 0,
  clusterId = 0n,
  address = "",
): Buffer {
  const writer = new FieldWriter(Buffer.alloc(frameHeaderSize), frameHeaderSize);
  writer.writeBytes(1, token);
  writer.writeInteger(2, Number(requestsRoutes));
  writer.writeInteger(3, gatewaySeed);
  writer.writeFixed64(5, clusterId);
  writer.writeBytes(6, address);
  return finishFrame(writer);
}

/** Encodes a RequestBatch without requests. */
export function encodeWatches(watches: pb.WatchedRoutes, canceledIds: readonly number[] = []): Buffer {
  const writer = new FieldWriter(Buffer.alloc(frameHeaderSize), frameHeaderSize);
  if (watches.routes.length > 0) writer.writeMessage(3, watches, writeRoutes);
  for (const id of canceledIds) writer.writeInteger(4, id);
  return finishFrame(writer);
}

/** Encodes a RequestBatch, into `buffer` if it fits. */
export function encodeBatch(requests: readonly pb.Request[], buffer: Buffer = Buffer.alloc(frameHeaderSize)): Buffer {
  const writer = new FieldWriter(buffer, frameHeaderSize);
  for (const request of requests) writer.writeMessage(1, request, writeRequest);
  return finishFrame(writer);
}

const httpWriters = {
  commit: writeCommit,
  delete: writeDelete,
  deletePrefix: writeDeletePrefix,
  read: writeRead,
  stat: writeSessionId,
  list: writeList,
  flush: writeSessionId,
};

/** Encodes the body of an HTTP request, which has about `size` bytes. */
export function encodeOperation(operation: pb.Operation, size: number): { name: pb.HttpOperationName; body: Buffer } {
  const name = Object.keys(operation)[0] as pb.HttpOperationName;
  const writer = new FieldWriter(Buffer.allocUnsafe(size), 0);
  httpWriters[name](writer, operation[name] as never);
  return { name, body: writer.buffer.subarray(0, writer.offset) };
}

function finishFrame({ buffer, offset }: FieldWriter): Buffer {
  buffer.writeUInt32LE(offset - frameHeaderSize);
  return buffer.subarray(0, offset);
}

function writeRequest(writer: FieldWriter, { id, operation, precedingCommitIds, timeoutMs, age }: pb.Request): void {
  writer.writeInteger(1, id);
  // A node of 0.4.0 would ignore the fields of docs/writers.md, but refuses commit_v3 and delete_v2.
  writer.writeMessage(operation.commit && hasWriterFields(operation.commit) ? 16 : 2, operation.commit, writeCommit);
  writer.writeMessage(operation.delete?.writerEpoch ? 17 : 3, operation.delete, writeDelete);
  writer.writeMessage(4, operation.read, writeRead);
  writer.writeMessage(5, operation.stat, writeSessionId);
  writer.writeMessage(6, operation.listPartition, writeListPartition);
  writer.writeMessage(7, operation.flushPartition, writeFlushPartition);
  for (const commitId of precedingCommitIds) writer.writeBytes(8, commitId);
  writer.writeInteger(9, timeoutMs);
  writer.writeMessage(10, age, writeAge);
  writer.writeMessage(14, operation.deletePrefix, writeDeletePrefix);
  writer.writeMessage(20, operation.watchPrefix, writeWatchPrefix);
}

function hasWriterFields({ acquireWriter, writerEpoch, sequence, close, ttlMs }: pb.CommitRequest): boolean {
  return Boolean(acquireWriter || writerEpoch || sequence || close) || ttlMs !== undefined;
}

function writeAge(writer: FieldWriter, age: pb.WriteAge): void {
  writer.writeInteger(1, age.callMs);
  writer.writeInteger(2, age.connectionMs);
}

function writeRoutes(writer: FieldWriter, { routes, hasGateways }: pb.WatchedRoutes): void {
  for (const route of routes) writer.writeMessage(1, route, writeRoute);
  writer.writeInteger(2, Number(hasGateways));
}

function writeRoute(writer: FieldWriter, route: pb.WatchedRoute): void {
  writer.writeFixed64(1, route.firstHash);
  writer.writeFixed64(2, route.lastHash);
  for (const address of route.addresses) writer.writeBytes(3, address);
}

function writeCommit(writer: FieldWriter, request: pb.CommitRequest): void {
  writer.writeBytes(1, request.sessionId);
  request.messages.forEach((message, index) => writer.writeBytes(2, message, request.messageSizes[index]));
  writer.writeBytes(3, request.commitId);
  writer.writeInteger(4, request.expectedVersion);
  writer.writeInteger(5, request.truncateFrom);
  writer.writeInteger(6, request.trimBefore);
  if (request.metadata !== undefined) writer.writeBytes(8, request.metadata);
  if (request.acquireWriter) writer.writeInteger(9, 1);
  writer.writeInteger(10, request.writerEpoch);
  writer.writeInteger(11, request.sequence);
  if (request.close) writer.writeInteger(12, 1);
  writer.writeInteger(13, request.ttlMs);
  if (request.ownsEpoch) writer.writeInteger(16, 1);
}

function writeDelete(writer: FieldWriter, request: pb.DeleteRequest): void {
  writer.writeBytes(1, request.sessionId);
  writer.writeBytes(2, request.commitId);
  writer.writeInteger(3, request.expectedVersion);
  writer.writeInteger(5, request.writerEpoch);
}

function writeDeletePrefix(writer: FieldWriter, request: pb.DeletePrefixRequest): void {
  writer.writeBytes(1, request.prefix);
  writer.writeBytes(2, request.cursor);
  writer.writeInteger(3, Number(request.dryRun));
}

function writeRead(writer: FieldWriter, request: pb.ReadRequest): void {
  writer.writeBytes(1, request.sessionId);
  writer.writeInteger(2, request.fromIndex);
  writer.writeInteger(3, request.lastCount);
  writer.writeInteger(4, request.limit);
  writer.writeInteger(5, request.afterVersion);
  writer.writeInteger(6, request.waitMs);
  writer.writeInteger(7, request.sizeLimit);
  if (request.withCommitTimes) writer.writeInteger(9, 1);
  writer.writeInteger(10, request.pushCredit);
  if (request.withMetadata) writer.writeInteger(11, 1);
  if (request.withTruncations) writer.writeInteger(12, 1);
  writer.writeInteger(13, request.knownVersion);
}

function writeWatchPrefix(writer: FieldWriter, request: pb.WatchPrefixRequest): void {
  writer.writeBytes(1, request.prefix);
  writer.writeBytes(2, request.cursor);
  writer.writeInteger(3, Number(request.skipExisting));
  writer.writeInteger(4, request.pushCredit);
}

function writeSessionId(writer: FieldWriter, request: { sessionId: string }): void {
  writer.writeBytes(1, request.sessionId);
}

function writeList(writer: FieldWriter, request: pb.ListRequest): void {
  writer.writeBytes(1, request.prefix);
  writer.writeBytes(2, request.cursor);
  writer.writeInteger(3, request.limit);
  if (request.isRecent) writer.writeInteger(4, listOrderRecent);
}

function writeListPartition(writer: FieldWriter, request: pb.ListPartitionRequest): void {
  writer.writeFixed64(1, request.firstHash);
  writer.writeBytes(2, request.prefix);
  writer.writeBytes(3, request.afterSessionId);
  writer.writeInteger(4, request.limit);
  writer.writeInteger(5, Number(request.acceptsShortPage));
  if (request.isRecent) writer.writeInteger(6, listOrderRecent);
}

function writeFlushPartition(writer: FieldWriter, request: { firstHash: bigint }): void {
  writer.writeFixed64(1, request.firstHash);
}
