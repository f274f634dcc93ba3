// Scripted agents for the real Runner.
import { importAgents } from "./harness.mjs";

const { Agent, Usage, tool } = await importAgents();
const parameters = { type: "object", properties: {}, required: [], additionalProperties: false };
const payTool = tool({ name: "pay", description: "pay", parameters, needsApproval: true, execute: () => "done" });

export const getVariant = (...names) =>
  process.argv.includes("--variant") ? process.argv[process.argv.indexOf("--variant") + 1] : names[0];
export const createCall = (callId) => ({ type: "function_call", callId, name: "pay", arguments: "{}" });
export const createSummary = (text) => ({ type: "compaction", encrypted_content: text });
export const createReply = (text) => ({
  type: "message",
  role: "assistant",
  status: "completed",
  content: [{ type: "output_text", text }],
});
export const formatItems = (items) =>
  items.map(
    (item) =>
      item.encrypted_content ?? (item.callId ? `${item.type}:${item.callId}` : (item.content[0].text ?? item.content)),
  );

/** The model returns `outputs` in order. The tool `pay` needs an approval. */
export function createAgent(outputs) {
  const createModel = (queue) => ({ getResponse: async () => ({ usage: new Usage(), output: queue.shift() }) });
  return new Agent({ name: "assistant", model: createModel(outputs), tools: [payTool] });
}

export function decideCalls(state, decision) {
  for (const interruption of state.getInterruptions()) state[decision](interruption);
  return state;
}
