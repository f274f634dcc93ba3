// Pairs the tool calls of the OpenAI Agents SDK with their results. A hosted MCP approval request counts as a call.
import type { AgentInputItem } from "@openai/agents";

const resultTypePattern = /_(result|output)$/;

function parseId(value: unknown): string | undefined {
  return typeof value === "string" ? value : undefined;
}

/** Returns the ID of `item` if it is a tool call. */
export function getCallId(item: AgentInputItem | undefined): string | undefined {
  if (item?.type === "hosted_tool_call" && [item.name, item.providerData?.type].includes("mcp_approval_request")) {
    return parseId(item.providerData?.id ?? item.id);
  }
  return item && "callId" in item && !resultTypePattern.test(item.type) ? parseId(item.callId) : undefined;
}

/** Returns the ID of the tool call whose result `item` is. */
export function getResultId(item: AgentInputItem | undefined): string | undefined {
  if (item?.type === "hosted_tool_call" && item.name === "mcp_approval_response") {
    return parseId(item.providerData?.approval_request_id);
  }
  return item && "callId" in item && resultTypePattern.test(item.type) ? parseId(item.callId) : undefined;
}

/** Returns the IDs of the tool calls that no result follows. */
export function findPendingIds(items: (AgentInputItem | undefined)[]): string[] {
  const pendingIds = new Set<string | undefined>();
  for (const item of items) pendingIds.add(getCallId(item)).delete(getResultId(item));
  return [...pendingIds].filter((callId) => callId !== undefined);
}
