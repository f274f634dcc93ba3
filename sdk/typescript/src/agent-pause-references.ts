// Call IDs can repeat, so they identify no run. A run carries its pauses in its RunContext instead.
// Each reference is the approval record of a tool that does not exist, because a RunState serializes those.
import type { RunContext } from "@openai/agents";
import type { Fingerprint } from "./agent-fingerprints.js";

const keyPrefix = "qcommit/pause ";

export interface PauseReference {
  sessionId: string;
  pauseId: string;
  /** The tool calls that had no result at the pause. */
  callIds: string[];
  /** The input of each run that can have paused. It is empty if one of them is unknown. */
  fingerprints: Fingerprint[];
  /** The session has stored a result of one of the calls, or a summary of it. */
  isAnswered: boolean;
}

/** The method by which a `RunState` restores the approvals of its context. */
interface RestorableContext {
  _mergeApprovals?(approvals: ReturnType<RunContext["toJSON"]>["approvals"]): void;
}

export function isPauseReference(approvalKey: string): boolean {
  return approvalKey.startsWith(keyPrefix);
}

export function setPauseReference(runContext: RunContext, { isAnswered, ...identity }: PauseReference): void {
  const key = keyPrefix + JSON.stringify(identity);
  (runContext as RestorableContext)._mergeApprovals?.({ [key]: { approved: [], rejected: isAnswered || [] } });
}

/** Returns the references to pauses in `sessionId`, oldest first. */
export function getPauseReferences(runContext: RunContext, sessionId: string): PauseReference[] {
  return Object.entries(runContext.toJSON().approvals).flatMap(([key, { rejected }]) => {
    if (!isPauseReference(key)) return [];
    const identity = JSON.parse(key.slice(keyPrefix.length)) as Omit<PauseReference, "isAnswered">;
    return identity.sessionId === sessionId ? { ...identity, isAnswered: rejected === true } : [];
  });
}

export function markPausesAnswered(runContext: RunContext, sessionId: string, callIds: Set<string | undefined>): void {
  for (const reference of getPauseReferences(runContext, sessionId)) {
    const isAnswered = reference.callIds.some((callId) => callIds.has(callId));
    if (isAnswered) setPauseReference(runContext, { ...reference, isAnswered });
  }
}
