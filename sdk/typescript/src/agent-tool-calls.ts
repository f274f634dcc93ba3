// Pairs the tool calls of the OpenAI Agents SDK with their results. A hosted MCP approval request counts as a call.
import type { AgentInputItem } from "@openai/agents";

const resultTypePattern = /_(result|output)$/;

export interface ToolCall {
  toolName: string;
  callId: string;
}

/** Returns undefined unless `item` is a tool call. */
export function getToolCall(item: AgentInputItem | undefined): ToolCall | undefined {
  if (item?.type === "hosted_tool_call" && [item.name, item.providerData?.type].includes("mcp_approval_request")) {
    return { toolName: String(item.providerData?.name ?? item.name), callId: String(item.providerData?.id ?? item.id) };
  }
  if (!item || !("callId" in item) || !item.callId || resultTypePattern.test(item.type)) return undefined;
  const name = "name" in item ? item.name : item.type.replace(/_call$/, "");
  return { toolName: "namespace" in item && item.namespace ? `${item.namespace}.${name}` : name, callId: item.callId };
}

/** Returns the ID of the tool call whose result `item` is. */
export function getResultId(item: AgentInputItem | undefined): unknown {
  if (item?.type === "hosted_tool_call" && item.name === "mcp_approval_response") {
    return item.providerData?.approval_request_id;
  }
  return item && "callId" in item && resultTypePattern.test(item.type) ? item.callId : undefined;
}

/** Returns the IDs of the results in `items` whose call is neither in `items` nor in `storedItems`. */
export function findOrphanResultIds(items: AgentInputItem[], storedItems: AgentInputItem[]): unknown[] {
  const callIds = new Set<unknown>([...storedItems, ...items].map((item) => getToolCall(item)?.callId));
  return items.map(getResultId).filter((callId) => callId !== undefined && !callIds.has(callId));
}

/** Returns the calls of `earlierCalls` and `items` that no result in `items` follows. */
export function findPendingCalls(items: (AgentInputItem | undefined)[], earlierCalls: ToolCall[] = []): ToolCall[] {
  const pendingCalls = [...earlierCalls];
  for (const item of items) {
    const call = getToolCall(item);
    if (call) pendingCalls.push(call);
    const answeredIndex = pendingCalls.findLastIndex(({ callId }) => callId === getResultId(item));
    if (answeredIndex >= 0) pendingCalls.splice(answeredIndex, 1);
  }
  return pendingCalls;
}
