import { expect, onTestFinished, test, vi } from "vitest";
import { Call } from "../src/call.js";
import type { Attempt } from "../src/connection.js";
import { Dispatcher } from "../src/dispatcher.js";
import { listSessions } from "../src/fanout.js";
import { RouteLoader } from "../src/route-loader.js";
import { maxHash, RoutingTable } from "../src/routing.js";

test("the age of a call includes a suspension", () => {
  onTestFinished(() => void vi.restoreAllMocks());
  const operation = { delete: { sessionId: "s", commitId: "own" } };
  const call = new Call(operation, { hash: 0n }, 1000, undefined, vi.fn(), vi.fn());
  const attempt = { connection: { startTime: 0 } } as unknown as Attempt;
  vi.spyOn(Date, "now").mockReturnValueOnce(1000).mockReturnValueOnce(61_000);
  call.hasCallerCommitId = true;
  call.createRequest(attempt, 1);
  call.isOutcomeUnknown = true;
  expect(call.createRequest(attempt, 1).age?.callMs).toBe(60_000);
});

test("fallback addresses follow the gateways", () => {
  const table = new RoutingTable(vi.fn());
  const route = { firstHash: 0n, lastHash: maxHash, addresses: ["gateway"], leaderAddress: "", isSenderLeading: false };
  table.applyRoutes([{ ...route, fallbackAddresses: ["replica"] }]);
  table.applyRoutes([{ ...route, fallbackAddresses: [] }]);
  expect(table.findPartition(0n).selectNextReplica("gateway")).toBe("replica");
});

test("a list after a split has one deadline, and does not wait for the partition map", async () => {
  onTestFinished(() => void vi.restoreAllMocks());
  const dispatcher = new Dispatcher({ endpoints: [] });
  const timeouts: unknown[] = [];
  vi.spyOn(performance, "now").mockImplementation(() => 100 * timeouts.length);
  vi.spyOn(RouteLoader.prototype, "refreshRoutes").mockReturnValue(new Promise(vi.fn()));
  vi.spyOn(dispatcher, "execute").mockImplementation((_, { hash }, { timeoutMs }) => {
    timeouts.push(timeoutMs);
    return Promise.resolve({
      id: 1,
      listPartition: { sessions: [], hasMore: false, nextVersion: 1, lastHash: hash ? maxHash : 1n },
    });
  });
  await listSessions(dispatcher, () => 0n, { timeoutMs: 500 });
  expect(timeouts).toEqual([500, 400]);
}, 10_000);

test("a page by recency is one round", async () => {
  const dispatcher = new Dispatcher({ endpoints: [] });
  const route = { addresses: ["a"], leaderAddress: "", isSenderLeading: false, fallbackAddresses: [] };
  dispatcher.routes.applyRoutes([{ ...route, firstHash: 0n, lastHash: 1n }]);
  const summary = { sortPrefix: "", version: 1, updateTime: new Date() };
  const all = Array.from({ length: 50 }, (_, index) => ({ ...summary, sessionId: `${100 + index}` }));
  vi.spyOn(dispatcher, "execute").mockImplementation(({ listPartition }, { hash }) => {
    // Every session has changed since an earlier round, and so precedes its cursor.
    const matches = hash === 0n && !listPartition?.afterSessionId ? all : [];
    const sessions = matches.slice(0, listPartition?.limit);
    const page = { sessions, hasMore: sessions.length < matches.length, nextVersion: 1, lastHash: maxHash };
    return Promise.resolve({ id: 1, listPartition: page });
  });
  expect((await listSessions(dispatcher, () => 0n, { order: "recent", limit: 60 })).sessions).toHaveLength(50);
});

test("the first commit ID of a process is unique while its clock is at the epoch", async () => {
  onTestFinished(() => void vi.restoreAllMocks());
  const createFirstId = async () => {
    vi.resetModules();
    const { createCommitId } = await import("../src/commit-id.js");
    vi.spyOn(Date, "now").mockReturnValueOnce(0);
    return createCommitId();
  };
  expect(await createFirstId()).not.toBe(await createFirstId());
});
