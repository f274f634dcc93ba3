// A Cloudflare Worker with the flag nodejs_compat. Each request is one turn with each adapter.
import { Annotation, START, StateGraph } from "@langchain/langgraph";
import { Agent, run, setTracingDisabled, Usage } from "@openai/agents";
import { QcommitClient } from "qcommit";
import { QcommitSaver } from "qcommit/langgraph";
import { QcommitSession } from "qcommit/openai-agents";

const model = {
  async getResponse({ input }) {
    const content = [{ type: "output_text", text: `${input.length} items` }];
    return { usage: new Usage(), output: [{ type: "message", role: "assistant", status: "completed", content }] };
  },
};

const graph = new StateGraph(
  Annotation.Root({ texts: Annotation({ reducer: (a, b) => [...a, ...b], default: () => [] }) }),
)
  .addNode("reply", ({ texts }) => ({ texts: [texts.at(-1).repeat(1000)] }))
  .addEdge(START, "reply");

export default {
  async fetch(request) {
    const { endpoints, message } = await request.json();
    // The Claude Agent SDK generates random values while it loads, which workerd allows only during a request.
    const { QcommitSessionStore } = await import("qcommit/claude-agent-sdk");
    const client = await QcommitClient.connect({ endpoints });
    const key = { projectKey: "project", sessionId: "chat" };
    const [session, saver, store] = [
      new QcommitSession(client, "agents"),
      new QcommitSaver(client),
      new QcommitSessionStore(client),
    ];
    await Promise.all([session.acquireWriter(), saver.acquireWriter("chat"), store.acquireWriter(key)]);
    setTracingDisabled(true);
    const { finalOutput } = await run(new Agent({ name: "agent", model }), message, { session });
    const { texts } = await graph
      .compile({ checkpointer: saver })
      .invoke({ texts: [message] }, { configurable: { thread_id: "chat" } });
    await store.append(key, [{ type: message }]);
    return Response.json({ finalOutput, texts, entries: await store.load(key) });
  },
};
