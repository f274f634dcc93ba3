// Compares the SDK's codec with the one that is generated from sessions.proto.
import { BinaryReader, WireType } from "@bufbuild/protobuf/wire";
import { expect, test } from "vitest";
import { decodeBatch, decodeResult } from "../src/decoding.js";
import { encodeBatch, encodeHello, encodeWatches } from "../src/encoding.js";
import { frameHeaderSize, FrameReader, magic } from "../src/frames.js";
import { FieldReader, FieldWriter } from "../src/protobuf.js";
import * as pb from "../src/protocol.js";
import { convertMessages } from "../src/validation.js";
import * as generated from "./generated/qcommit/v1/sessions.js";

const integers = [0, 1, 127, 128, 2 ** 31, 2 ** 32, Number.MAX_SAFE_INTEGER - 4];
const firstHash = 2n ** 63n + 1n;
const lastHash = 2n ** 64n - 1n;

function getFrameMessage(frame: Buffer): Buffer {
  expect(frame.readUInt32LE()).toBe(frame.length - frameHeaderSize);
  return frame.subarray(frameHeaderSize);
}

/** Converts a value of the generated codec to the SDK's types. */
function convertValue(value: unknown, name = ""): unknown {
  if (name === "commitTimes") return (value as bigint[]).map((time) => convertValue(time, "commitTime"));
  if (name.endsWith("Time")) return new Date(Number(value) / 1000);
  if (typeof value === "bigint") return /(Hash|clusterId|originId)$/.test(name) ? value : Number(value);
  if (value instanceof Uint8Array) return Buffer.from(value);
  if (Array.isArray(value)) return value.map((element) => convertValue(element));
  if (typeof value !== "object" || value === null) return value;
  if ("messages" in value && "clusterId" in value && typeof value.clusterId === "bigint") {
    return convertValue({ ...value, clusterId: value.clusterId.toString(16).padStart(16, "0") });
  }
  const entries = Object.entries(value).filter(([key]) => !["payloads", "requiredSize", "writeTime"].includes(key));
  return Object.fromEntries(entries.map(([key, property]) => [key, convertValue(property, key)]));
}

function decodeRequests(frame: Buffer): unknown {
  return convertValue(generated.RequestBatch.decode(getFrameMessage(frame)).requests);
}

function createResponseBatch(integer: number): generated.ResponseBatch {
  const version = BigInt(integer);
  const indexes = { version, firstIndex: version + 1n, nextIndex: version + 2n };
  const updateTime = 1_799_000_000_123_456n;
  const route = {
    firstHash,
    lastHash,
    addresses: ["a:1", "b:2"],
    leaderAddress: "b:2",
    isSenderLeading: integer > 0,
    fallbackAddresses: ["c:3"],
  };
  const code = generated.ErrorCode.ERROR_CODE_NOT_LEADER;
  const error = {
    code,
    message: "ü",
    retryAfterMs: 300,
    currentVersion: version,
    route,
    isExpired: true,
    requiredSize: 9,
    expectedSequence: version + 1n,
    isFenced: true,
  };
  const messages = [Buffer.alloc(200, 255), Buffer.alloc(0)];
  const metadata = Buffer.from("{}");
  const results: Partial<generated.Response>[] = [
    { commit: { ...indexes, commitTime: updateTime, writerEpoch: version + 3n, duplicate: true } },
    { delete: { deleted: integer > 0 } },
    {
      read: {
        ...indexes,
        messages,
        hasMore: integer > 0,
        rewriteVersion: version + 3n,
        payloads: [],
        clusterId: lastHash,
        commitTimes: [updateTime, updateTime + 1000n],
        closed: true,
        metadata,
        truncated: true,
        knownVersion: version + 4n,
      },
    },
    {
      stat: {
        ...indexes,
        updateTime,
        flushed: integer > 0,
        metadata,
        closed: true,
        ttlMs: 5n,
        writerEpoch: version + 3n,
        sequence: version + 4n,
        sizeBytes: version,
      },
    },
    {
      watchPrefix: {
        changes: [
          { sessionId: "é", ...indexes, updateTime, deleted: integer > 0, rewriteVersion: version + 3n, closed: true },
        ],
        cursor: "p",
        deletesMissing: integer > 0,
      },
      isSubscribed: true,
    },
    {
      listPartition: {
        sessions: [{ sessionId: "\ufeff😀", version, updateTime, metadata, sortPrefix: "7f", writeTime: 1n }],
        hasMore: integer > 0,
        lastHash,
        lastScannedId: "é",
        nextVersion: version,
      },
    },
    { flushPartition: { lastHash } },
    { error },
  ];
  const responses = results.map(
    (result) => ({ id: version, isSubscribed: true, withholdsCredit: true, ...result }) as generated.Response,
  );
  const routes = { routes: [route], hasGateways: integer > 0, clusterId: firstHash, originId: lastHash };
  return { responses, error, routes, announcedRoutes: [route], pushes: [], endedIds: [version, 1n] };
}

test("has the error codes of sessions.proto", () => {
  expect({ ...pb.ErrorCode, UNRECOGNIZED: -1, [-1]: "UNRECOGNIZED" }).toEqual(generated.ErrorCode);
});

test("encodes a Hello", () => {
  const hello = {
    token: "t".repeat(200),
    requestsRoutes: true,
    gatewaySeed: 2 ** 32 - 1,
    tokenName: "",
    address: "node-1:7400",
    clusterId: lastHash,
  };
  const frame = encodeHello(hello.token, true, hello.gatewaySeed, hello.clusterId, hello.address);
  expect(generated.Hello.decode(getFrameMessage(frame))).toEqual(hello);
});

test("encodes watched routes", () => {
  const watchedRoutes = { routes: [{ firstHash, lastHash, addresses: ["a:1", "b:2"] }], hasGateways: true };
  expect(generated.RequestBatch.decode(getFrameMessage(encodeWatches(watchedRoutes)))).toMatchObject({ watchedRoutes });
});

test.each(integers)("encodes every operation with integers from %i", (id) => {
  const write = { sessionId: "ü😀", commitId: "a", expectedVersion: id };
  const range = { fromIndex: id, lastCount: id + 1, limit: id + 2, afterVersion: id + 3 };
  const commit = { ...write, messages: [], truncateFrom: id + 1, trimBefore: id + 2 };
  const operations: pb.Operation[] = [
    { commit: { ...commit, messageSizes: [] } },
    { delete: write },
    { read: { sessionId: "b", ...range, waitMs: 60_000, sizeLimit: 65_536 } },
    { stat: { sessionId: "c" } },
    { listPartition: { firstHash, prefix: "d", afterSessionId: "e", limit: 10_000, acceptsShortPage: true } },
    { flushPartition: { firstHash } },
  ];
  const precedingCommitIds = ["f", "é"];
  expect(
    decodeRequests(encodeBatch(operations.map((operation) => ({ id, operation, precedingCommitIds })))),
  ).toMatchObject(
    operations.map((operation) => ({ id, precedingCommitIds, ...(operation.commit ? { commit } : operation) })),
  );
});

test("encodes metadata, commit times and the order by recency", () => {
  const operations: pb.Operation[] = [
    { commit: { sessionId: "a", commitId: "b", messages: [], messageSizes: [], metadata: "" } },
    { read: { sessionId: "a", withCommitTimes: true } },
    { listPartition: { firstHash, prefix: "", afterSessionId: "", limit: 1, acceptsShortPage: true, isRecent: true } },
  ];
  const frame = encodeBatch(operations.map((operation) => ({ id: 1, operation, precedingCommitIds: [] })));
  expect(decodeRequests(frame)).toMatchObject([
    { commit: { metadata: Buffer.alloc(0) } },
    { read: { withCommitTimes: true } },
    { listPartition: { order: generated.ListOrder.LIST_ORDER_RECENT } },
  ]);
});

test.each([0, 2 ** 7, 2 ** 14, 2 ** 21])("encodes messages of about %i bytes", (boundary) => {
  for (const size of [Math.max(boundary - 1, 0), boundary, boundary + 1]) {
    const messages = [Buffer.alloc(size, 255), "", "a".repeat(size), "é".repeat(size / 2), "😀".repeat(size / 4)];
    const operation = { commit: { sessionId: "a", commitId: "b", ...convertMessages(messages) } };
    const frame = encodeBatch([{ id: 1, operation, precedingCommitIds: [] }]);
    const commit = generated.RequestBatch.decode(getFrameMessage(frame)).requests[0]?.commit;
    const formatMessage = (message: string | Uint8Array) => Buffer.from(message).toString("latin1");
    expect(commit?.messages.map(formatMessage)).toEqual(messages.map(formatMessage));
    expect(commit).toMatchObject({ commitId: "b", expectedVersion: undefined, truncateFrom: undefined });
  }
});

test.each(integers)("decodes every result with integers from %i, and skips unknown fields", (integer) => {
  const batch = createResponseBatch(integer);
  // Field 100 has each wire type.
  const writer = generated.ResponseBatch.encode(batch).uint32(800).uint64(lastHash).uint32(801).fixed64(1n);
  const message = writer.uint32(802).string("unknown").uint32(805).fixed32(1).finish();
  expect({ pushes: [], ...decodeBatch(Buffer.from(message)) }).toEqual(convertValue(batch));
});

test("decodes pushes", () => {
  const { responses } = createResponseBatch(2 ** 32);
  const pushes = responses.flatMap(({ read, watchPrefix }) => ((read ?? watchPrefix) ? { read, watchPrefix } : []));
  const batch = { ...createResponseBatch(1), pushes: pushes.map((push) => ({ ids: [1n, 300n], ...push })) };
  const encoded = generated.ResponseBatch.encode({
    ...batch,
    pushes: batch.pushes.map((push) => ({ ...push, listChanges: undefined })),
  }).finish();
  const decoded = decodeBatch(Buffer.from(encoded)).pushes;
  expect(decoded?.map(({ ids, name, body }) => ({ ...decodeResult(name, body), id: undefined, ids }))).toEqual(
    convertValue(batch.pushes),
  );
});

test("encodes the fields of writers in operations that a node of 0.4.0 refuses", () => {
  const write = { sessionId: "a", commitId: "b" };
  const encodeRequest = (operation: pb.Operation) =>
    decodeRequests(encodeBatch([{ id: 1, operation, precedingCommitIds: [] }]));
  for (const field of [
    { acquireWriter: true },
    { writerEpoch: 2 ** 40 },
    { sequence: 1 },
    { close: true },
    { ttlMs: 0 },
  ]) {
    const commit = { ...write, messages: [], messageSizes: [], ...field };
    expect(encodeRequest({ commit })).toMatchObject([{ commit: undefined, commitV3: field }]);
  }
  expect(encodeRequest({ delete: { ...write, writerEpoch: 7 } })).toMatchObject([
    { delete: undefined, deleteV2: { writerEpoch: 7 } },
  ]);
});

test.each([1, 15, 16, 2047, 2048, 2 ** 28, 2 ** 29 - 1])("writes and skips field number %i", (fieldNumber) => {
  // Each initial size makes the buffer end at another byte of the first fields.
  for (let bufferSize = 0; bufferSize < 32; bufferSize++) {
    const writer = new FieldWriter(Buffer.alloc(bufferSize), 0);
    writer.writeInteger(fieldNumber, Number.MAX_SAFE_INTEGER);
    writer.writeFixed64(fieldNumber, lastHash);
    writer.writeBytes(fieldNumber, "é");
    writer.writeMessage(fieldNumber, 7, (nestedWriter, value) => nestedWriter.writeInteger(1, value));
    writer.writeInteger(3, 5);
    const message = writer.buffer.subarray(0, writer.offset);

    const reference = new BinaryReader(message);
    expect([...reference.tag(), reference.uint64()]).toEqual([fieldNumber, WireType.Varint, 2n ** 53n - 1n]);
    expect([...reference.tag(), reference.fixed64()]).toEqual([fieldNumber, WireType.Bit64, lastHash]);
    expect([...reference.tag(), reference.string()]).toEqual([fieldNumber, WireType.LengthDelimited, "é"]);
    expect([...reference.tag(), ...reference.bytes()]).toEqual([fieldNumber, WireType.LengthDelimited, 8, 7]);

    const [reader, fieldNumbers] = [new FieldReader(message), [] as number[]];
    while (reader.readField()) fieldNumbers.push(reader.fieldNumber);
    expect([fieldNumbers, reader.integer]).toEqual([[fieldNumber, fieldNumber, fieldNumber, fieldNumber, 3], 5]);
  }
});

test("refuses every truncation of a response", () => {
  for (const response of createResponseBatch(2 ** 32).responses) {
    const batch = {
      responses: [response],
      error: undefined,
      routes: undefined,
      announcedRoutes: [],
      pushes: [],
      endedIds: [],
    };
    const message = Buffer.from(generated.ResponseBatch.encode(batch).finish());
    for (let size = 1; size < message.length; size++) {
      expect(() => decodeBatch(message.subarray(0, size))).toThrow(RangeError);
    }
  }
});

test("decodes a batch with any byte altered, or throws a RangeError", () => {
  const message = generated.ResponseBatch.encode(createResponseBatch(2 ** 32)).finish();
  for (const index of message.keys()) {
    for (const byte of [0, 1, 0x0b, 0x12, 0x7f, 0x80, 0xff]) {
      try {
        decodeBatch(Buffer.from(message.with(index, byte)));
      } catch (error) {
        expect(error).toMatchObject({ name: "RangeError" });
      }
    }
  }
});

test("divides frames at every chunk size", () => {
  const frames = [encodeBatch([]), encodeHello("a".repeat(40), true), encodeHello("b", false), encodeBatch([])];
  const data = Buffer.concat([magic, ...frames]);
  for (let chunkSize = 1; chunkSize <= data.length; chunkSize++) {
    const messages: Buffer[] = [];
    const reader = new FrameReader((message) => messages.push(message));
    for (let offset = 0; offset < data.length; offset += chunkSize)
      reader.addChunk(data.subarray(offset, offset + chunkSize));
    expect(messages).toEqual(frames.map(getFrameMessage));
  }
});
