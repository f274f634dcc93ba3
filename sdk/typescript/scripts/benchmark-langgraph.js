// Measures the LangGraph checkpointer of one build of the SDK on a chat with two messages of 2,200 bytes per turn.
// Usage: node scripts/benchmark-langgraph.js DIST ENDPOINT TURN_COUNT list|delta
import { randomBytes, randomUUID } from "node:crypto";
import { resolve } from "node:path";
import { AIMessage, HumanMessage } from "@langchain/core/messages";
import { MessagesDeltaValue, MessagesValue, START, StateGraph, StateSchema } from "@langchain/langgraph";

const [directory, endpoint, turnCount, channelKind] = process.argv.slice(2);
const { QcommitClient } = await import(resolve(directory, "index.js"));
const { QcommitSaver } = await import(resolve(directory, "langgraph.js"));
const client = await QcommitClient.connect({ endpoints: [endpoint] });
const sizes = { written: 0, read: 0 };
const getTotalSize = (messages) => messages.reduce((sum, message) => sum + Buffer.byteLength(message), 0);
const [commit, read] = [client.commit.bind(client), client.read.bind(client)];
client.commit = (sessionId, messages, options) => {
  sizes.written += getTotalSize(messages);
  return commit(sessionId, messages, options);
};
client.read = async (...args) => {
  const page = await read(...args);
  sizes.read += getTotalSize(page.messages);
  return page;
};

const createText = () => randomBytes(1650).toString("base64");
const builder = new StateGraph(
  new StateSchema({ messages: channelKind === "delta" ? MessagesDeltaValue : MessagesValue }),
)
  .addNode("reply", () => ({ messages: [new AIMessage(createText())] }))
  .addEdge(START, "reply");
const config = { configurable: { thread_id: randomUUID() } };

async function measureTurn(checkpointer) {
  const graph = builder.compile({ checkpointer });
  sizes.read = 0;
  const start = performance.now();
  await graph.invoke({ messages: [new HumanMessage(createText())] }, config);
  return { ms: Math.round(performance.now() - start), readBytes: sizes.read };
}

const saver = new QcommitSaver(client);
let cachedTurn;
for (let turn = 1; turn < Number(turnCount); turn++) cachedTurn = await measureTurn(saver);
const uncachedTurn = await measureTurn(new QcommitSaver(client));
console.log(JSON.stringify({ writtenBytes: sizes.written, cachedTurn, uncachedTurn }));
await saver.deleteThread(config.configurable.thread_id);
client.close();
