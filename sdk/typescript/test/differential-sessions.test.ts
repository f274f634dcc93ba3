// For one caller, the session adapters must behave like the frameworks' own stores.
import { randomUUID } from "node:crypto";
import { InMemorySessionStore } from "@anthropic-ai/claude-agent-sdk";
import {
  Agent,
  type AgentInputItem,
  type AgentOutputItem,
  MemorySession,
  type Model,
  RunContext,
  Runner,
  RunState,
  type Session,
  tool,
  Usage,
} from "@openai/agents";
import { assistantMessage } from "@openai/agents/testing";
import { expect, test } from "vitest";
import { QcommitSessionStore } from "../src/claude-agent-sdk.js";
import { QcommitSession } from "../src/openai-agents.js";
import { useCluster } from "./cluster.js";
import { listSeeds, Random } from "./random.js";

const cluster = useCluster();
const runner = new Runner({ tracingDisabled: true });
const parameters = { type: "object" as const, properties: {}, required: [], additionalProperties: false as const };
const tools = ["pay", "search"].map((name) =>
  tool({ name, description: name, parameters, needsApproval: name === "pay", execute: () => "done" }),
);

class ContextlessSession extends QcommitSession {
  override async getItems(limit?: number) {
    return structuredClone(await super.getItems(limit));
  }

  override async addItems(items: AgentInputItem[]) {
    await super.addItems(await Promise.resolve(structuredClone(items)));
  }
}

/** Returns the session for a run. `pausedContext` is set if the run resumes in another process. */
type SessionFactory = (random: Random, pausedContext?: RunContext) => Session | Promise<Session>;

/** Runs a seeded conversation, and returns each model input, each outcome, and the history after each run. */
async function recordConversation(seed: number, openSession: SessionFactory): Promise<unknown[]> {
  const [random, sessionRandom, events] = [new Random(seed), new Random(-seed), [] as unknown[]];
  let [controller, itemCount] = [new AbortController(), 0];
  const createOutput = (input: unknown) => {
    events.push(structuredClone(input));
    const script = random.drawElement([
      "reply",
      "summary reply",
      "pay",
      "pay pay",
      "summary pay",
      "pay search",
      "pay reply",
      "search",
      "summary search",
      "summary reply",
      "fail",
      "abort",
    ]);
    if (script === "abort") controller.abort();
    controller.signal.throwIfAborted();
    if (script === "fail") throw new RangeError("rate limit");
    return script.split(" ").map((name) => {
      const id = `${name} ${itemCount++}`;
      if (name === "reply") return assistantMessage(id);
      if (name === "summary") return { type: "compaction", encrypted_content: id } satisfies AgentOutputItem;
      return { type: "function_call", callId: id, name, arguments: "{}" } satisfies AgentOutputItem;
    });
  };
  const model: Model = {
    getResponse: ({ input }) => Promise.resolve({ usage: new Usage(), output: createOutput(input) }),
    async *getStreamedResponse({ input }) {
      const usage = { inputTokens: 0, outputTokens: 0, totalTokens: 0 };
      yield {
        type: "response_done",
        response: { id: "response", usage, output: await Promise.resolve(createOutput(input)) },
      };
    },
  };
  for (let turnIndex = 0; turnIndex < 6; turnIndex++) {
    const tripwireTriggered = random.drawInteger(2) === 0;
    const guardrail = { name: "check", execute: () => Promise.resolve({ tripwireTriggered, outputInfo: null }) };
    const agent = new Agent({
      name: "assistant",
      model,
      tools,
      outputGuardrails: random.drawInteger(4) === 0 ? [guardrail] : [],
      toolUseBehavior: random.drawInteger(5) === 0 ? "stop_on_first_tool" : "run_llm_again",
    });
    let session = await openSession(sessionRandom);
    const runAgent = async (input: string | RunState<unknown, typeof agent>) => {
      controller = new AbortController();
      const options = { session, signal: controller.signal };
      try {
        if (random.drawInteger(2) === 0) return await runner.run(agent, input, options);
        const result = await runner.run(agent, input, { ...options, stream: true });
        await result.completed;
        return result.cancelled ? undefined : result;
      } catch (error) {
        events.push(String(error));
        return undefined;
      } finally {
        events.push(await options.session.getItems());
      }
    };
    let result = await runAgent(`question ${turnIndex}`);
    let hasRejection = false;
    // Some approvals are never decided.
    while (result?.interruptions.length && random.drawInteger(8) > 0) {
      const mode = random.drawElement(["live", "merge", "replace"]);
      const options = { contextStrategy: mode === "replace" ? mode : ("merge" as const) };
      const state =
        mode === "live"
          ? result.state
          : await RunState.fromStringWithContext(agent, result.state.toString(), new RunContext(), options).catch(
              (error: unknown) => void events.push(String(error)),
            );
      if (!state) break;
      for (const call of state.getInterruptions().slice(0, 1 + random.drawInteger(2))) {
        const decision = random.drawElement(["approve", "reject"]);
        hasRejection ||= decision === "reject";
        state[decision](call);
      }
      // A live state with only approvals needs no resume token if it keeps its session object.
      if (mode !== "live" || hasRejection) session = await openSession(sessionRandom, result.runContext);
      result = await runAgent(state);
    }
    const method = random.drawElement(["popItem", "clearSession", "getItems", "getItems", "getItems"]);
    events.push(await (await openSession(sessionRandom))[method]());
  }
  return events;
}

test.each(listSeeds(40))("runs agents like MemorySession, with seed %i", async (seed) => {
  const [reference, sessionId] = [new MemorySession(), randomUUID()];
  let [client, session] = [cluster.client, new QcommitSession(cluster.client, sessionId)];
  const actual = await recordConversation(seed, async (random, pausedContext) => {
    if (!pausedContext && random.drawInteger(2) === 0) return session;
    if (pausedContext) client = await cluster.connect();
    const resumeToken = pausedContext && session.getResumeToken(pausedContext);
    session = new (random.drawElement([QcommitSession, ContextlessSession]))(client, sessionId, { resumeToken });
    return session;
  });
  expect(actual).toEqual(await recordConversation(seed, () => reference));

  const copy = new QcommitSession(client, randomUUID());
  await copy.addItems(await reference.getItems());
  const memoryCopy = new MemorySession({ initialItems: await session.getItems() });
  expect(await copy.getItems()).toEqual(await memoryCopy.getItems());
});

/** Starts 60 calls, and awaits only some before the next, as a caller does that abandons a call. */
async function recordCalls(seed: number, startCall: (random: Random, index: number) => Promise<unknown>) {
  const [random, outcomes] = [new Random(seed), [] as Promise<unknown>[]];
  for (let index = 0; index < 60; index++) {
    outcomes.push(
      startCall(random, index).then(
        (result) => structuredClone(result),
        (error: unknown) => (error as Error).name,
      ),
    );
    if (random.drawInteger(4) === 0) await Promise.all(outcomes);
  }
  return Promise.all(outcomes);
}

const texts = ["", "a", "\ud83d", "\ufeff😀\0", '["qcommit",1]', "x".repeat(70_000)];
const jsonValues = [null, undefined, false, -1.5, 1e300, Number.MAX_SAFE_INTEGER, [[], {}], { nested: { a: [1] } }];

test.each(listSeeds(8))("applies unawaited calls like MemorySession, with seed %i", async (seed) => {
  const recordSession = (session: MemorySession | QcommitSession) =>
    recordCalls(seed, (random) => {
      const providerData = { value: random.drawElement([...jsonValues, Uint8Array.of(0, 255)]) };
      const callId = `call ${random.drawInteger(3)}`;
      const item = {
        type: "function_call" as const,
        callId,
        name: "pay",
        arguments: random.drawElement(texts),
        providerData,
      };
      const operationId = `operation ${random.drawInteger(6)}`;
      const result = random.drawElement<() => Promise<unknown>>([
        () => session.addItems([item]),
        () => session.addItems(Array.from({ length: random.drawInteger(4) }, () => item)),
        () => session.getItems(random.drawElement([undefined, -1, 0, 1, 3, 2 ** 31, Infinity])),
        () => session.getItems(),
        () => (random.drawInteger(3) === 0 ? session.clearSession() : session.popItem()),
        () =>
          session.applyHistoryMutations({ mutations: [{ type: "replace_function_call", callId, replacement: item }] }),
        () => session.applyHistoryTransaction({ operationId, transaction: { type: "append_items", items: [item] } }),
      ])();
      item.name = "changed after the call";
      return result;
    });
  expect(await recordSession(new QcommitSession(cluster.client, randomUUID()))).toEqual(
    await recordSession(new MemorySession()),
  );
});

test.each(listSeeds(8))("applies unawaited calls like InMemorySessionStore, with seed %i", async (seed) => {
  const recordStore = (store: InMemorySessionStore | QcommitSessionStore) =>
    recordCalls(seed, async (random, index) => {
      const sessionKey = { projectKey: "project", sessionId: "session" };
      const key = { ...sessionKey, subpath: random.drawElement([undefined, undefined, "subagents/a"]) };
      const uuid = random.drawElement([undefined, `entry ${index}`]);
      const entry = { type: "assistant", uuid, text: random.drawElement(texts), value: random.drawElement(jsonValues) };
      const method = random.drawElement(["append", "append", "append", "load", "load", "delete", "listSubkeys"]);
      if (method === "listSubkeys") return (await store.listSubkeys(sessionKey)).sort();
      // InMemorySessionStore.load returns its own array, which later appends modify.
      if (method === "load" && store instanceof InMemorySessionStore) return structuredClone(store.getEntries(key));
      if (method === "load") return (await store.load(key)) ?? [];
      return method === "append" ? store.append(key, [entry]) : store.delete(key);
    });
  const store = new QcommitSessionStore(cluster.client, { prefix: `${randomUUID()}/` });
  expect(await recordStore(store)).toEqual(await recordStore(new InMemorySessionStore()));
});
