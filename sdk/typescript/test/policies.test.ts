import { expect, test } from "vitest";
import { InvalidArgumentError, QuotaExceededError, UnavailableError, VersionConflictError } from "../src/index.js";
import { changePolicy } from "../src/policies.js";
import type * as pb from "../src/protocol.js";
import { useCluster } from "./cluster.js";

const cluster = useCluster();
const none = { retentionMs: 0, readOnly: false, hold: false, maxBytes: 0, maxCommitsPerS: 0, inherited: [] };

test("keeps the other parts of a policy, and refuses writes", async () => {
  const { client } = cluster;
  await client.commit("a/b/1", ["abc"]);
  await client.setPolicy("a/", { retentionMs: 86_400_000 });
  await client.setPolicy("a/b/", { hold: true });
  const inherited = [{ ...none, prefix: "a/", retentionMs: 86_400_000 }];
  const expected = { ...none, prefix: "a/b/", readOnly: true, hold: true, maxBytes: 2 ** 40, inherited };
  expect(await client.setPolicy("a/b/", { readOnly: true, maxBytes: 2 ** 40 })).toEqual(expected);
  expect(await client.getPolicy("a/b/")).toEqual(expected);
  await expect(client.commit("a/b/1", ["d"])).rejects.toMatchObject({ code: "permission_denied" });
  await expect(client.deletePrefix("a/")).rejects.toMatchObject({ code: "permission_denied" });
  expect(await client.getUsage("a/")).toEqual({
    sessionCount: 1,
    sizeBytes: 3,
    overheadBytes: 6,
    damagedSessionCount: 0,
  });
  await client.setPolicy("a/b/", { hold: false });
  expect(await client.delete("a/b/1")).toBe(true);
  await expect(client.setPolicy("a/", { retentionMs: 5 })).rejects.toBeInstanceOf(InvalidArgumentError);
});

test("a quota for the rate fails a commit, and delays a writer", async () => {
  const { client } = cluster;
  const writer = await client.acquireWriter("rate/1");
  await client.setPolicy("rate/", { maxCommitsPerS: 4 });
  const exceedQuota = async () => {
    for (;;) await client.commit("rate/1", []);
  };
  await expect(exceedQuota()).rejects.toSatisfy(
    (error) => error instanceof QuotaExceededError && error.retryAfterMs > 0,
  );
  for (let count = 0; count < 3; count++) await writer.commit(["a"]);
  expect(await client.stat("rate/1")).toMatchObject({ nextIndex: 3 });
});

test("repeats a change with the new revision, and then reports an unknown outcome", async () => {
  const revisions: unknown[] = [];
  const sendRequest = ({ setPolicy }: pb.Operation) => {
    if (!setPolicy) return Promise.resolve({ policy: { ...none, prefix: "a/" }, revision: revisions.length });
    revisions.push(setPolicy.expectedRevision);
    return Promise.reject(revisions.length === 1 ? new VersionConflictError("", 0) : new UnavailableError(""));
  };
  await expect(changePolicy(sendRequest, { prefix: "a/" }, 60_000)).rejects.toMatchObject({ code: "outcome_unknown" });
  expect(revisions).toEqual([0, 1]);
});
