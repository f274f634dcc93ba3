// Call IDs can repeat, so they identify no run. A run carries its pauses in its RunContext instead.
// Each reference is the approval record of a tool that does not exist, because a RunState serializes those.
import type { RunContext } from "@openai/agents";
import type { Fingerprint } from "./agent-fingerprints.js";

const keyPrefix = "qcommit/pause ";

interface Pause {
  sessionId: string;
  pauseId: string;
  /** The tool calls that had no result at the pause. */
  callIds: string[];
  /** The input of each run that can have paused. It is empty if one of them is unknown. */
  fingerprints: Fingerprint[];
  /** All other runs of the context had ended before the pause. */
  isOnlyRun: boolean;
}

/** The session has stored a result of a pause's call, or a summary of it. */
interface Answer {
  pauseId: string;
  callId: string;
}

export interface PauseReference extends Pause {
  /** The calls without an answer. A run can resume with a decision for only some of its calls. */
  unansweredIds: string[];
  /** One of the calls has an answer. */
  isAnswered: boolean;
}

/** The method by which a `RunState` restores the approvals of its context. */
interface RestorableContext {
  _mergeApprovals?(approvals: ReturnType<RunContext["toJSON"]>["approvals"]): void;
}

export function isPauseReference(approvalKey: string): boolean {
  return approvalKey.startsWith(keyPrefix);
}

function addRecord(runContext: RunContext, record: Pause | Answer): void {
  const key = keyPrefix + JSON.stringify(record);
  (runContext as RestorableContext)._mergeApprovals?.({ [key]: { approved: [], rejected: [] } });
}

export function setPauseReference(runContext: RunContext, pause: Pause): void {
  addRecord(runContext, pause);
}

/** Returns the references to pauses in `sessionId`, oldest first. */
export function getPauseReferences(runContext: RunContext, sessionId: string): PauseReference[] {
  const keys = Object.keys(runContext.toJSON().approvals).filter(isPauseReference);
  const records = keys.map((key) => JSON.parse(key.slice(keyPrefix.length)) as Pause | Answer);
  const answerKeys = new Set(records.flatMap((record) => ("callId" in record ? record.pauseId + record.callId : [])));
  return records.flatMap((record) => {
    if ("callId" in record || record.sessionId !== sessionId) return [];
    const unansweredIds = record.callIds.filter((callId) => !answerKeys.has(record.pauseId + callId));
    return { ...record, unansweredIds, isAnswered: unansweredIds.length < record.callIds.length };
  });
}

export function markPausesAnswered(runContext: RunContext, sessionId: string, callIds: Set<string | undefined>): void {
  for (const { pauseId, unansweredIds } of getPauseReferences(runContext, sessionId)) {
    for (const callId of unansweredIds) if (callIds.has(callId)) addRecord(runContext, { pauseId, callId });
  }
}
