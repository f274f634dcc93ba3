// Each fixture has the messages of the sessions that the adapters of one release wrote, by session ID.
import { randomUUID } from "node:crypto";
import { readFile } from "node:fs/promises";
import { join } from "node:path";
import { gunzipSync } from "node:zlib";
import { expect, test } from "vitest";
import { QcommitSessionStore } from "../src/claude-agent-sdk.js";
import { QcommitSaver } from "../src/langgraph.js";
import { QcommitSession } from "../src/openai-agents.js";
import { createChat, createThreadConfig, getExpectedTexts } from "./chat-graph.js";
import { useCluster } from "./cluster.js";

const cluster = useCluster();

/** Stores the sessions of `release` under a new prefix, and returns that prefix. */
async function loadFixture(release: string): Promise<string> {
  const prefix = `${randomUUID()}/`;
  const json = gunzipSync(await readFile(join(import.meta.dirname, "fixtures", `${release}.json.gz`))).toString();
  for (const [sessionId, messages] of Object.entries(JSON.parse(json) as Record<string, string[]>)) {
    await cluster.client.commit(prefix + sessionId, messages);
  }
  return prefix;
}

// The thread "corrupted" has a third turn that refers to a second one, which a restore had lost.
test.each([
  ["73c4f65", "user/intact", ["1", "2"]],
  ["73c4f65", "delta", ["1", "2"]],
  ["51fb73e", "user/intact", ["1", "2"]],
  ["51fb73e", "delta", ["1", "2"]],
  ["51fb73e", "pruned", ["1", "2"]],
  ["51fb73e", "corrupted", ["1"]],
  ["b9f5e58", "user/intact", ["1", "2"]],
  ["b9f5e58", "delta", ["1", "2"]],
  ["b9f5e58", "pruned", ["1", "2"]],
  ["b9f5e58", "copied newest first", ["1", "2"]],
  ["b9f5e58", "serialized newest first", ["1", "2"]],
])("opens and continues a LangGraph thread of release %s: %s", async (release, threadId, names) => {
  for (const prunesFirst of [false, true]) {
    const prefix = `${await loadFixture(release)}langgraph/`;
    const [saver, options] = [
      new QcommitSaver(cluster.client, { prefix, ownsUnmarkedThreads: release !== "b9f5e58" }),
      { isDelta: threadId === "delta" },
    ];
    const chat = createChat(saver, options);
    const history: unknown[] = [];
    for await (const state of chat.graph.getStateHistory(createThreadConfig(threadId))) history.push(state.values);
    expect(history).toHaveLength(threadId === "pruned" ? 1 : 4 * names.length);
    if (prunesFirst) await saver.prune([threadId]);
    expect(await chat.readTexts(threadId)).toEqual(getExpectedTexts(...names));
    await chat.runTurn(threadId, "4");
    const otherChat = createChat(new QcommitSaver(cluster.client, { prefix }), options);
    expect(await otherChat.readTexts(threadId)).toEqual(getExpectedTexts(...names, "4"));
  }
});

test.each(["73c4f65", "51fb73e", "b9f5e58"])("opens an Agents SDK session of release %s", async (release) => {
  const session = new QcommitSession(cluster.client, `${await loadFixture(release)}agents`);
  expect(await session.getItems()).toEqual([
    { role: "user", content: "é\ud83d" },
    { type: "function_call", callId: "call-1", name: "pay", arguments: "{}" },
  ]);
});

test.each(["51fb73e", "b9f5e58"])("opens the Claude transcripts of release %s", async (release) => {
  const store = new QcommitSessionStore(cluster.client, { prefix: `${await loadFixture(release)}claude/` });
  const key = { projectKey: "project", sessionId: "session" };
  expect(await store.load(key)).toEqual([{ type: "user", uuid: "1" }]);
  expect(await store.load({ ...key, subpath: "a" })).toEqual([{ type: "user", uuid: "2" }]);
  expect(await store.listSessions("project")).toMatchObject([{ sessionId: "session" }]);
});

test.each(["branches", "copied branches"])(
  "keeps the order of the thread %j of release b9f5e58, against its IDs",
  async (threadId) => {
    const saver = new QcommitSaver(cluster.client, { prefix: `${await loadFixture("b9f5e58")}langgraph/` });
    const ids: string[] = [];
    for await (const { checkpoint } of saver.list(createThreadConfig(threadId))) ids.push(checkpoint.id);
    expect(ids).toEqual(["1", "3", "2"]);
    await saver.prune([threadId]);
    expect((await saver.get(createThreadConfig(threadId)))?.id).toBe("1");
  },
);
