import {
  Agent,
  Usage,
  RunContext,
  createReply,
  createToolCall,
  QcommitSession,
  runAgent,
  runPlainTurn,
  RunState,
  tool,
} from "./agent-turns.mjs";
import { importAgents, isControl, runScenario } from "./harness.mjs";
const { MemorySession } = await importAgents();
const parameters = { type: "object", properties: {}, required: [], additionalProperties: false };
const tools = ["pay", "pay2", "auto"].map((name) =>
  tool({ name, description: "x", parameters, needsApproval: !isControl && name != "auto", execute: () => "done" }),
);
const T = createToolCall,
  R = createReply,
  C = (n = 1) => ({ type: "compaction", encrypted_content: "s" + n }),
  Z = (n) => ({ type: "reasoning", id: "rs" + n, content: [] });
const cases = {
  simple: [[T("pay")], [C(), R("ok")]],
  mixed: [
    [T("auto"), T("pay")],
    [C(), R("ok")],
  ],
  two: [
    [T("pay"), T("pay2")],
    [C(), R("ok")],
  ],
  successive: [[T("pay")], [T("pay2")], [C(), R("ok")]],
  textAfter: [
    [T("pay"), R("wait")],
    [C(), R("ok")],
  ],
  textBefore: [
    [R("wait"), T("pay")],
    [C(), R("ok")],
  ],
  interleaved: [
    [Z(1), T("pay"), Z(2), T("auto")],
    [C(), R("ok")],
  ],
  twice: [
    [C(), T("pay")],
    [C(2), R("ok")],
  ],
  autoAfter: [[T("pay")], [T("auto")], [C(), R("ok")]],
  autoBefore: [[T("auto")], [T("pay")], [C(), R("ok")]],
  reusedId: [[T("pay")], [R("a")], [T("pay")], [C(), R("ok")]],
  mid: [[T("pay")], [C(), T("pay2")], [C(2), R("ok")]],
  plain: [[C(), R("ok")], [R("ok")], [T("auto")], [C(2), R("ok")]],
  compactFirst: [[C(), T("pay")], [R("ok")], [C(2), R("x")]],
  callBeforeCompaction: [[T("pay"), C()], [R("ok")]],
  fail: [[T("pay")], null, [C(), R("ok")]],
};
if (isControl) delete cases.fail;
await runScenario(async (cluster) => {
  const client = await cluster.createClient();
  let count = 0;
  const violations = [];
  for (const [name, script] of Object.entries(cases)) {
    const results = {};
    await Promise.all(
      [...Array(32).keys()].map(async (mask) => {
        const [stream, serial, fresh, reject, shared] = [1, 2, 4, 8, 16].map((b) => !!(mask & b));
        const run = async (get) => {
          const queue = structuredClone(script);
          const next = () => {
            const o = queue.shift();
            if (!o) throw new Error("model");
            return o;
          };
          const agent = new Agent({
            name: "a",
            tools,
            model: {
              getResponse: async () => ({ usage: new Usage(), output: next() }),
              async *getStreamedResponse() {
                yield {
                  type: "response_done",
                  response: { id: "r", usage: { inputTokens: 0, outputTokens: 0, totalTokens: 0 }, output: next() },
                };
              },
            },
          });
          await runPlainTurn(get(), "first");
          const context = shared ? new RunContext({}) : undefined;
          let error = "";
          const go = async (i) => {
            try {
              const r = await runAgent(agent, i, { session: get(), stream, context });
              if (stream) {
                for await (const event of r) void event;
                await r.completed;
              }
              return r;
            } catch (e) {
              if (e.message == "model" && queue.length)
                return go(serial ? await RunState.fromString(agent, i.toString()) : i);
              throw e;
            }
          };
          try {
            while (queue.length) {
              let r = await go("q");
              while (r.interruptions.length) {
                const s = serial ? await RunState.fromString(agent, r.state.toString()) : r.state;
                s[reject ? "reject" : "approve"](s.getInterruptions()[0]);
                r = await go(s);
              }
            }
          } catch (e) {
            error = e.name + ":" + e.message.slice(0, 40) + " ";
          }
          return error + (await get().getItems()).map((i) => i.role ?? i.type + (i.name ? ":" + i.name : "")).join();
        };
        const m = new MemorySession(),
          id = crypto.randomUUID(),
          q = new QcommitSession(client, id);
        const e = await run(() => m),
          a = await run(() => (fresh ? new QcommitSession(client, id) : q));
        count++;
        if (e != a) (results[`\n  expected ${e}\n  actual ${a}`] ??= []).push(mask);
      }),
    );
    if (Object.keys(results).length) violations.push(`${name}: the items differ from those of MemorySession`);
    for (const [k, v] of Object.entries(results).slice(0, 3)) console.log(name, v.sort((a, b) => a - b).join(), k);
  }
  console.log(count);
  return violations;
});
