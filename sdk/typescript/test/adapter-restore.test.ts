// Workers that keep running while their cluster is restored from a backup that lacks their last turn.
import { afterAll, beforeAll, expect, test } from "vitest";
import { QcommitSessionStore } from "../src/claude-agent-sdk.js";
import { HistoryChangedError, type QcommitClient } from "../src/index.js";
import { QcommitSaver } from "../src/langgraph.js";
import { createChat, getExpectedTexts } from "./chat-graph.js";
import { binaryPath, runFile, TestCluster, useCluster } from "./cluster.js";

const original = useCluster();
const restored = new TestCluster();
let currentCluster = original;
/** The restored cluster has other ports, so this stands for a client whose addresses lead to the current cluster. */
const client = {
  commit: (...args: Parameters<QcommitClient["commit"]>) => currentCluster.client.commit(...args),
  readAll: (...args: Parameters<QcommitClient["readAll"]>) => currentCluster.client.readAll(...args),
} as unknown as QcommitClient;
const saver = new QcommitSaver(client);
const store = new QcommitSessionStore(client);
const keys = {
  reader: { projectKey: "project", sessionId: "reader" },
  writer: { projectKey: "project", sessionId: "writer" },
};
const createEntries = (...uuids: string[]) => uuids.map((uuid) => ({ type: "user", uuid }));
let interruptedRunResult: unknown;

async function runTurns(name: string): Promise<void> {
  for (const threadId of ["idle", "overtaken", "running"]) await createChat(saver).runTurn(threadId, name);
  for (const key of Object.values(keys)) await store.append(key, createEntries(name));
}

beforeAll(async () => {
  const getUrl = (prefix: string) => original.storeUrl.replace("/dev?", `/${prefix}?`);
  await runTurns("1");
  await original.client.flush();
  await runFile(binaryPath, ["backup", "--store", original.storeUrl, "--to", getUrl("backups")]);
  await runTurns("2");
  const restoreFlags = ["--from", getUrl("backups"), "--backup", "latest", "--to", getUrl("restored")];
  await runFile(binaryPath, ["backup", "restore", ...restoreFlags]);
  const beforeReply = async () => {
    await restored.start([], ["--restore", "--store", getUrl("restored")]);
    currentCluster = restored;
  };
  const run = createChat(saver, { beforeReply }).runTurn("running", "3");
  interruptedRunResult = await run.catch((error: unknown) => error);
});
afterAll(() => restored.stop());

const createOtherChat = () => createChat(new QcommitSaver(restored.client));

test("continues a thread from its restored state", async () => {
  await createChat(saver).runTurn("idle", "3");
  expect(await createOtherChat().readTexts("idle")).toEqual(getExpectedTexts("1", "3"));
});

test("continues a thread that another worker has extended beyond the lost turn", async () => {
  for (const name of ["3", "4"]) await createOtherChat().runTurn("overtaken", name);
  await createChat(saver).runTurn("overtaken", "5");
  expect(await createOtherChat().readTexts("overtaken")).toEqual(getExpectedTexts("1", "3", "4", "5"));
});

test("fails a run that began before the restore", async () => {
  expect(interruptedRunResult).toBeInstanceOf(HistoryChangedError);
  expect(await createOtherChat().readTexts("running")).toEqual(getExpectedTexts("1"));
});

test("does not load a lost transcript entry", async () => {
  expect(await store.load(keys.reader)).toEqual(createEntries("1"));
});

test("does not deduplicate against a lost transcript entry", async () => {
  await store.append(keys.writer, createEntries("2", "3"));
  expect(await new QcommitSessionStore(restored.client).load(keys.writer)).toEqual(createEntries("1", "2", "3"));
});
