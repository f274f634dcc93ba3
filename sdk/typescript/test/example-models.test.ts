// Runs the worker of examples/resumable-chat, and the manual's writer, with models that behave like hosted ones.
import { spawn } from "node:child_process";
import { copyFile, mkdtemp, readFile, rm, symlink, writeFile } from "node:fs/promises";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { afterAll, beforeAll, expect, onTestFinished, test } from "vitest";
import { decodeMessages, runFile, stopProcess, useCluster } from "./cluster.js";
import { buildPackage } from "./web.js";

const cluster = useCluster();
const rootDirectory = join(import.meta.dirname, "../../..");
const exampleDirectory = join(rootDirectory, "examples/resumable-chat");
let cwd = "";

/** The prompt selects the behavior. The model refuses a request that ends with its own message. */
const modelSource = `
  import { simulateReadableStream } from "ai";
  import { MockLanguageModelV3 } from "ai/test";
  const createText = (delta) => [{ type: "text-start", id: "1" }, { type: "text-delta", id: "1", delta }, { type: "text-end", id: "1" }];
  const createFinish = (unified) => ({ type: "finish", finishReason: { unified }, usage: { inputTokens: {}, outputTokens: {} } });
  const toolCall = { type: "tool-call", toolCallId: "1", toolName: "book", input: "{}" };
  export const model = new MockLanguageModelV3({
    async doStream({ prompt }) {
      const behavior = prompt[0].content[0].text;
      if (prompt.at(-1).role === "assistant" || behavior === "fail") throw new Error("status 400");
      let chunks = [...createText("second"), createFinish("stop")];
      if (prompt.length === 1 || behavior === "always cut") chunks = createText("first ");
      if (prompt.length === 1 && behavior === "tool") chunks.push(toolCall, createFinish("tool-calls"));
      return { stream: simulateReadableStream({ chunks }) };
    },
  });`;

beforeAll(async () => {
  const install = runFile("npm", ["ci", "--prefer-offline", "--no-audit", "--no-fund"], { cwd: exampleDirectory });
  await Promise.all([install, buildPackage()]);
  cwd = await mkdtemp(join(tmpdir(), "qcommit-example-"));
  await symlink(join(exampleDirectory, "node_modules"), join(cwd, "node_modules"));
  for (const name of ["package.json", "worker.js"]) await copyFile(join(exampleDirectory, name), join(cwd, name));
  await writeFile(join(cwd, "model.js"), modelSource);
}, 180_000);
afterAll(() => rm(cwd, { recursive: true, force: true }));

async function readTurn(sessionId: string) {
  const { closed, metadata } = await cluster.client.stat(sessionId);
  const texts = decodeMessages(await cluster.client.readAll(sessionId)).map((message): unknown => JSON.parse(message));
  return { closed, metadata: metadata?.toString(), texts };
}

test("the worker completes each turn, or marks it as incomplete", async () => {
  const turns = [
    { messages: ["resumed", "first "], reply: "first second" },
    { messages: ["cut once"], reply: "first second" },
    {
      messages: ["always cut"],
      reply: "first first first ",
      metadata: expect.stringContaining("incomplete") as unknown,
    },
    { messages: ["fail"], reply: "", metadata: '{"incompleteReason":"error"}' },
  ];
  await cluster.client.commit("turn/damaged", ["not JSON"]);
  for (const { messages } of turns) {
    await cluster.client.commit(
      `turn/${messages[0]}`,
      messages.map((message) => JSON.stringify(message)),
    );
  }
  const worker = spawn(process.execPath, ["worker.js", join(cluster.directory, "cluster.json")], {
    cwd,
    stdio: "ignore",
  });
  onTestFinished(() => stopProcess(worker));
  for (const { messages, reply, metadata } of turns) {
    const expected = { closed: true, metadata, texts: [messages[0], reply] };
    await expect.poll(() => readTurn(`turn/${messages[0]}`), { timeout: 30_000 }).toEqual(expected);
  }
  expect(worker.exitCode).toBeNull();
});

test.each([
  ["tool", { closed: true, texts: ["first second"] }],
  ["cut once", { texts: ["first "] }],
])("the manual's writer keeps all text, and closes only a complete reply: %s", async (prompt, expected) => {
  const manual = await readFile(join(rootDirectory, "docs/typescript-sdk.md"), "utf8");
  const sample = /^## Writers\n[^]*?```ts\n([^]*?)```/m.exec(manual)?.[1] ?? "";
  const source = `
    import { jsonSchema, stepCountIs, streamText } from "ai";
    import { QcommitClient } from "qcommit";
    import { model } from "./model.js";
    const client = await QcommitClient.connect({ endpoints: ${JSON.stringify(cluster.endpoints)} });
    const tools = { book: { inputSchema: jsonSchema({ type: "object" }), execute: async () => "ok" } };
    const result = streamText({ model, prompt: "${prompt}", tools, stopWhen: stepCountIs(5) });
    ${sample.replace("turn/1", `manual/${prompt}`)}`;
  await runFile(process.execPath, ["--input-type=module", "--eval", source], { cwd });
  expect(await readTurn(`manual/${prompt}`)).toEqual(expected);
});
