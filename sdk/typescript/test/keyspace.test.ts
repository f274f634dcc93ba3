import { expect, onTestFinished, test, vi } from "vitest";
import { Dispatcher } from "../src/dispatcher.js";
import { listSessions } from "../src/fanout.js";
import { computeHashes } from "../src/keyspace.js";
import { maxHash } from "../src/routing.js";
import { computeXxh64 } from "../src/xxh64.js";

test("routing hashes equal those of the nodes", () => {
  const expected = { "{a}/chat": 0xd24ddb416375ea5bn, "{{a}}": 0x6fc499d097083eb2n, "{é}1": 0x17d73e4dae640f84n };
  for (const [id, hash] of Object.entries(expected)) expect(computeHashes(computeXxh64, id).keyedHash).toBe(hash);
  for (const id of ["{a", "{}{a}", "x{a}"]) expect(computeHashes(computeXxh64, id).keyedHash).toBe(computeXxh64(id));
});

test("a list of one key asks one partition", async () => {
  onTestFinished(() => void vi.restoreAllMocks());
  const dispatcher = new Dispatcher({ endpoints: [] });
  const route = { addresses: ["a"], leaderAddress: "", isSenderLeading: false, fallbackAddresses: [] };
  dispatcher.routes.applyRoutes([{ ...route, firstHash: 0n, lastHash: maxHash / 2n, hasRoutingKeys: true }]);
  const sessions = [{ sessionId: "{a}/chat", sortPrefix: "", version: 1, updateTime: new Date() }];
  const page = { sessions, hasMore: false, nextVersion: 1, lastHash: maxHash, hasRoutingKeys: true };
  const execute = vi.spyOn(dispatcher, "execute").mockResolvedValue({ id: 1, listPartition: page });
  expect((await listSessions(dispatcher, computeXxh64, { prefix: "{a}/" })).sessions).toHaveLength(1);
  expect(execute.mock.calls.map(([, target]) => target.hash)).toEqual([0xd24c000000000000n]);
});
