import { setImmediate } from "node:timers/promises";
import { describe, expect, test, vi } from "vitest";
import * as qcommit from "../src/index.js";
import type * as pb from "../src/protocol.js";
import { Writer } from "../src/writer.js";
import { decodeMessages, isOverFetch, useCluster } from "./cluster.js";

describe("in a cluster", () => {
  const cluster = useCluster();
  const readMessages = async (sessionId: string) => decodeMessages(await cluster.client.readAll(sessionId));

  test("applies each sequence once and in order", async () => {
    const { client } = cluster;
    const { writerEpoch } = await client.commit("sequences", [], { acquireWriter: true, ttlMs: 60_000 });
    const commit = (sequence: number) => client.commit("sequences", [`${sequence}`], { writerEpoch, sequence });
    const results = await Promise.all([commit(1), commit(2), client.commit("sequences", ["plain"]), commit(3)]);
    expect(results.map(({ firstIndex }) => firstIndex)).toEqual([0, 1, 2, 3]);
    expect(await commit(2)).toMatchObject({ duplicate: true, firstIndex: 4, nextIndex: 4 });
    const gap = { name: "SequenceGapError", code: "sequence_gap", expectedSequence: 4 };
    expect(await Promise.allSettled([commit(5), commit(6)])).toMatchObject([{ reason: gap }, { reason: gap }]);
    await expect(client.commit("sequences", [], { writerEpoch, sequence: 4, commitId: "a" })).rejects.toThrow(
      "exclusive",
    );
    expect(await readMessages("sequences")).toEqual(["1", "2", "plain", "3"]);
    expect(await client.stat("sequences")).toMatchObject({ writerEpoch, sequence: 3, ttlMs: 60_000 });
  });

  test("fences the previous writer, also against a delete and after one", async () => {
    const { client } = cluster;
    const stalled = await client.acquireWriter("fenced", { messages: ["a"] });
    const successor = await client.acquireWriter("fenced");
    expect(successor.acquisition.nextIndex).toBe(1);
    await stalled.append(["stale"]);
    // A proxy may have repeated a request that was applied before the takeover.
    const fenced = isOverFetch ? { name: "OutcomeUnknownError", isFenced: true } : { name: "WriterFencedError" };
    await expect(stalled.flush()).rejects.toMatchObject(fenced);
    await expect(stalled.append(["stale"])).rejects.toMatchObject(fenced);
    await expect(client.delete("fenced", { writerEpoch: stalled.epoch })).rejects.toThrow(qcommit.WriterFencedError);
    expect(await readMessages("fenced")).toEqual(["a"]);
    expect(await client.delete("fenced", { writerEpoch: successor.epoch })).toBe(true);
    await expect(successor.commit(["b"])).rejects.toMatchObject(fenced);
    await expect(client.stat("fenced")).rejects.toBeInstanceOf(qcommit.NotFoundError);
  });

  test("replaces the deltas by the final message, and closes the session", async () => {
    const writer = await cluster.client.acquireWriter("turn");
    for (const delta of ["Hel", "lo"]) await writer.append([delta]);
    await expect(writer.commit([], { ttlMs: 3653 * 86_400_000 + 1 })).rejects.toThrow(qcommit.InvalidArgumentError);
    await writer.closeSession(["Hello"], { truncateFrom: 0 });
    expect(await cluster.client.read("turn")).toMatchObject({ messages: [Buffer.from("Hello")], closed: true });
    await expect(writer.append(["!"])).rejects.toThrow("the writer is closed");
  });

  test("sends its batches while the client is at its in-flight limit", async () => {
    const client = await cluster.connect({ maxInFlightCount: 1 });
    const writers = [await client.acquireWriter("limit/0"), await client.acquireWriter("limit/1")];
    await Promise.all(writers.flatMap((writer) => [writer.append(["a"]), writer.closeSession(["b"])]));
    for (const index of writers.keys()) expect(await readMessages(`limit/${index}`)).toEqual(["a", "b"]);
  });

  test("stops when another client closes the session", async () => {
    const writer = await cluster.client.acquireWriter("stopped");
    await (await cluster.connect()).commit("stopped", [], { close: true });
    await writer.append(["a"]);
    await expect(writer.close()).rejects.toBeInstanceOf(qcommit.SessionClosedError);
    expect(await cluster.client.stat("stopped")).toMatchObject({ closed: true, nextIndex: 0 });
  });

  test("stores every message once and in order while nodes pause and the leader is killed", async () => {
    const expected: string[] = [];
    const writers = await Promise.all([0, 1, 2, 3].map((index) => cluster.client.acquireWriter(`faults/${index}`)));
    const appendMessages = async (count: number) => {
      for (let index = 0; index < count; index++) {
        // The large messages take another connection.
        const message = `${expected.length}`.padEnd(index % 100 === 50 ? 70_000 : 0);
        expected.push(message);
        await Promise.all([setImmediate(), ...writers.map((writer) => writer.append([message]))]);
      }
    };
    const appendAndFlush = () => appendMessages(300).then(() => Promise.all(writers.map((writer) => writer.flush())));
    // Over fetch, the client can use any node.
    for (const node of isOverFetch ? cluster.nodes : [await cluster.findLeader()]) {
      await appendMessages(100);
      await cluster.pauseNodes([node], appendAndFlush);
    }
    const { pid } = await cluster.findLeader();
    await appendMessages(100);
    process.kill(pid, "SIGKILL");
    await appendAndFlush();
    for (const index of writers.keys()) expect(await readMessages(`faults/${index}`)).toEqual(expected);
  });
});

describe.skipIf(isOverFetch)("with scripted results", () => {
  function createWriter(maxInFlightCount: number, maxBufferedBytes = 4 << 20) {
    const result = { version: 1, firstIndex: 0, nextIndex: 0, commitTime: new Date() };
    const sent: { sequence: number; messages: string[]; finish: (error?: Error) => Promise<void> }[] = [];
    const sendBatch = ({ messages, sequence = 0 }: pb.CommitRequest) =>
      new Promise<pb.Response>((resolve, reject) => {
        const finish = (error?: Error) => {
          if (error) reject(error);
          else resolve({ id: 0, commit: { ...result, version: sequence } });
          return setImmediate();
        };
        sent.push({ sequence, messages: messages.map(String), finish });
      });
    const getBatches = () =>
      sent.map(({ sequence, messages }) => `${sequence}:${messages.map((text) => text[0]).join("")}`);
    return {
      writer: new Writer("id", result, sendBatch, { maxInFlightCount, maxBatchSize: 64 << 10, maxBufferedBytes }),
      sent,
      getBatches,
    };
  }

  test("batches only the appends that wait, up to 64 KiB", async () => {
    const { writer, sent, getBatches } = createWriter(2);
    const bytes = Buffer.from("d");
    for (const message of ["a", "b", "c", bytes, "e".repeat(65_535), "f", "g"]) await writer.append([message]);
    bytes.fill("x");
    const commit = writer.commit(["h"]);
    await writer.append(["i"]);
    expect(getBatches()).toEqual(["1:a", "2:b"]);
    for (const { finish } of sent) await finish();
    expect(getBatches()).toEqual(["1:a", "2:b", "3:cd", "4:ef", "5:g", "6:h", "7:i"]);
    expect((await commit).version).toBe(6);
  });

  test("keeps the call order at the buffer's bound, and omits an aborted call", async () => {
    const { writer, sent, getBatches } = createWriter(4, 300);
    const controller = new AbortController();
    await writer.append(["a".repeat(100)]);
    const aborted = writer.append(["x".repeat(100)], { signal: controller.signal });
    const calls = [writer.append(["b".repeat(1000)]), writer.append(["c"])];
    const flush = vi.fn();
    void writer.flush().then(flush);
    controller.abort();
    await expect(aborted).rejects.toBeInstanceOf(qcommit.UnavailableError);
    expect(getBatches()).toEqual(["1:a"]);
    for (const { finish } of sent) {
      expect(flush).not.toHaveBeenCalled();
      await finish();
    }
    await Promise.all(calls);
    expect(getBatches()).toEqual(["1:a", "2:b", "3:c"]);
    expect(flush).toHaveBeenCalled();
  });

  test("reports the first failure in sequence order for every later call, and sends nothing more", async () => {
    const { writer, sent } = createWriter(3, 4 * 65);
    const calls = Promise.allSettled([
      ...["a", "b", "c", "d"].map((text) => writer.commit([text])),
      writer.append(["e"]),
    ]);
    const reason = new qcommit.OutcomeUnknownError("first", "");
    await sent[2]?.finish(new qcommit.SequenceGapError("second", 2));
    await sent[1]?.finish(reason);
    await sent[0]?.finish();
    expect(await calls).toMatchObject([{ value: { version: 1 } }, { reason }, { reason }, { reason }, { reason }]);
    await expect(writer.close()).rejects.toBe(reason);
    expect(sent).toHaveLength(3);
  });

  test("fails a close that follows the failure before the waiting calls have resumed", async () => {
    const { writer, sent } = createWriter(1, 65);
    await writer.append(["a"]);
    const blocked = writer.append(["b"]);
    const reason = new qcommit.SessionClosedError("closed");
    void sent[0]?.finish(reason);
    const close = Promise.resolve().then(() => writer.close());
    expect(await Promise.allSettled([blocked, close])).toMatchObject([{ reason }, { reason }]);
  });

  test("stays open after a closeSession that was aborted before it had space", async () => {
    const { writer, sent, getBatches } = createWriter(1, 65);
    await writer.append(["a"]);
    await expect(writer.closeSession(["x"], { timeoutMs: 1 })).rejects.toBeInstanceOf(qcommit.UnavailableError);
    const closing = writer.closeSession(["b"]);
    await expect(writer.append(["y"])).rejects.toThrow("the writer is closed");
    await expect(writer.flush({ timeoutMs: 1 })).rejects.toBeInstanceOf(qcommit.OutcomeUnknownError);
    for (const { finish } of sent) await finish();
    await closing;
    expect(getBatches()).toEqual(["1:a", "2:b"]);
  });

  test("continues a commit whose caller has stopped waiting", async () => {
    const { writer, sent } = createWriter(1);
    await expect(writer.commit(["a"], { timeoutMs: 1 })).rejects.toBeInstanceOf(qcommit.OutcomeUnknownError);
    await expect(writer.append([7 as unknown as string])).rejects.toBeInstanceOf(qcommit.InvalidArgumentError);
    await sent[0]?.finish();
    await writer.close();
    expect(sent).toHaveLength(1);
  });
});
