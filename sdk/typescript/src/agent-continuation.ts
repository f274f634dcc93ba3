// OpenAIResponsesCompactionSession compacts by deleting a session and storing a summary. Control messages after that
// summary tell concurrent and paused runs that their conversation continues.
import type { AgentInputItem } from "@openai/agents";
import { decodeControl, encodeControl, encodeOrigin, type History } from "./agent-history.js";
import { decodeItem } from "./agent-items.js";
import { findOrphanResultIds, findPendingCalls, getResultId } from "./agent-tool-calls.js";

/** Starts the ID of a transaction message that stands for a tool call without a result. */
const callIdPrefix = "qcommit.call:";

function listMarkedCallIds({ messages }: History): string[] {
  const ids = messages.flatMap((message) => decodeControl(message)?.[1] ?? []);
  return ids.filter((id) => id.startsWith(callIdPrefix)).map((id) => id.slice(callIdPrefix.length));
}

/** Returns the control messages for the summary of `history`. */
export function encodeContinuation(history: History): string[] {
  if (history.version === 0) return [];
  const items = history.messages.map(decodeItem);
  const resultIds = new Set(items.map(getResultId));
  const callIds = new Set([
    ...listMarkedCallIds(history).filter((callId) => !resultIds.has(callId)),
    ...findPendingCalls(items).map(({ callId }) => callId),
  ]);
  const markers = [...callIds].map((callId) => encodeControl("transaction", callIdPrefix + callId, "unread"));
  return [encodeOrigin(history), ...markers];
}

/** Returns whether `items` answer a tool call that is neither among them, nor stored or marked in `history`. */
export function lacksAnsweredCall(history: History, items: AgentInputItem[]): boolean {
  const markedIds = new Set<unknown>(listMarkedCallIds(history));
  const storedItems = history.messages.flatMap((message) => decodeItem(message) ?? []);
  return findOrphanResultIds(items, storedItems).some((callId) => !markedIds.has(callId));
}
