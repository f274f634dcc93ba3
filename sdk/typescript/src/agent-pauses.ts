// A run of the OpenAI Agents SDK that pauses for a tool approval can resume in another process, and does not read its
// input again. So its RunContext has a fingerprint of that input.
import type { RunContext } from "@openai/agents";
import { combineComparisons, type Comparison } from "./agent-compaction.js";
import { extendFingerprint, type Fingerprint, findUnreadMessages, hasUnreadSummary } from "./agent-fingerprints.js";
import type { History } from "./agent-history.js";
import { decodeItem } from "./agent-items.js";
import type { PauseReference } from "./agent-pause-references.js";
import { getCallId, getResultId } from "./agent-tool-calls.js";
import type { Message } from "./types.js";

/** The method by which a `RunState` serializes its context. */
interface SerializableContext {
  _toJSONForRunState?(agentIds: { get(): string }): { approvalInvocations?: { invocations?: object }[] };
}

/** Returns the IDs of the calls that were approved or rejected. `toJSON` omits those of permanent decisions. */
export function getDecidedIds(runContext: RunContext): Set<string> {
  const decisions = Object.values(runContext.toJSON().approvals).flatMap((entry) => [entry.approved, entry.rejected]);
  const state = (runContext as SerializableContext)._toJSONForRunState?.({ get: () => "agent" });
  const invocationIds = state?.approvalInvocations?.flatMap(({ invocations = {} }) => Object.keys(invocations));
  return new Set([...decisions, invocationIds].flat().filter((callId) => typeof callId === "string"));
}

/** What a `RunContext` and the session show about the runs that have resumed. */
export interface ResumptionEvidence {
  references: PauseReference[];
  decidedIds: Set<string | undefined>;
  /** The decided calls whose results may not be stored. A rejection is only stored with the run's output. */
  unansweredIds: string[];
  /** The pauses whose runs have resumed, and are not known to have ended. */
  activePauseIds: Set<string>;
  /** What a run has appended since it resumed. */
  addedMessages: Message[];
}

/** The pauses from which the caller can have resumed. */
export class ResumedSource {
  /** Empty if the input at one of the pauses is unknown. */
  readonly fingerprints: Fingerprint[];

  constructor(private readonly evidence: ResumptionEvidence) {
    const { addedMessages } = evidence;
    const resultIds = addedMessages.flatMap((message) => getResultId(decodeItem(Buffer.from(message))) ?? []);
    const resumedReferences = this.#findReferences(resultIds);
    const candidates = resultIds.length > 0 && resumedReferences.length === 0 ? [] : this.#findCandidates(resultIds);
    const isKnown = candidates.every(({ fingerprints }) => fingerprints.length > 0);
    this.fingerprints = (isKnown ? candidates : []).flatMap((reference) => {
      const ownMessages = resumedReferences.includes(reference) ? addedMessages : [];
      return reference.fingerprints.map((fingerprint) => extendFingerprint(fingerprint, ownMessages));
    });
  }

  /** Returns undefined only if the caller has resumed and its input was removed, instead of summarized by another run. */
  findConcurrentMessages(history: History, hasOtherCallers: boolean): Comparison {
    const { addedMessages, decidedIds } = this.evidence;
    if (this.fingerprints.length === 0) {
      // The runner stores a call before its result, so one that was not summarized has been removed.
      const items = history.messages.map((message) => decodeItem(message));
      const mayHaveCall = items.some((item) => item?.type === "compaction" || decidedIds.has(getCallId(item)));
      return mayHaveCall || addedMessages.length === 0 ? "unknown" : undefined;
    }
    const comparisons = this.fingerprints.map((fingerprint) => {
      return (
        findUnreadMessages(fingerprint, history) ?? (hasUnreadSummary(fingerprint, history) ? "unknown" : undefined)
      );
    });
    const hasResumed = addedMessages.length > 0 || !hasOtherCallers;
    if (hasResumed && comparisons.every((comparison) => !comparison)) return undefined;
    return combineComparisons(history, comparisons) ?? "unknown";
  }

  /** A shared RunContext can have the references and decisions of other runs too. */
  #findCandidates(resultIds: string[]): PauseReference[] {
    const { references, decidedIds, unansweredIds, activePauseIds } = this.evidence;
    const decidedReferences = this.#findReferences([...decidedIds]);
    const candidates = new Set([
      ...this.#findReferences(decidedReferences.at(-1)?.callIds ?? []),
      ...decidedReferences.filter(({ isAnswered }) => !isAnswered),
      ...this.#findReferences([...resultIds, ...unansweredIds]),
      ...references.filter(({ pauseId }) => activePauseIds.has(pauseId)),
    ]);
    return [...candidates];
  }

  #findReferences(callIds: (string | undefined)[]): PauseReference[] {
    return this.evidence.references.filter((reference) => reference.callIds.some((id) => callIds.includes(id)));
  }
}
