// A run that resumes with a rejection calls no session method before its compaction, and the runner can omit its pending
// call. So nothing distinguishes it from the other runs of a shared RunContext.
import type { RunContext } from "@openai/agents";
import { isPauseReference } from "./agent-pause-references.js";
import { getDecidedIds } from "./agent-pauses.js";

/** After a permanent rejection, which has no call IDs, it returns the IDs of all decided calls. */
function getRejectedIds(runContext: RunContext): string[] {
  return Object.entries(runContext.toJSON().approvals).flatMap(([key, { rejected }]) => {
    if (isPauseReference(key) || !rejected) return [];
    return rejected === true ? [...getDecidedIds(runContext)] : rejected;
  });
}

/** Tracks the runs and rejections of one `RunContext` in one session, across session objects. */
export class RejectionTracker {
  runCount = 0;
  /** The runs that have stored no final reply. A failed run is indistinguishable from a pause that stores nothing. */
  unfinishedRunCount = 0;
  /** The pauses whose runs have stored a result, and are not known to have ended. */
  readonly activePauseIds = new Set<string>();
  readonly #answeredIds = new Set<string>();

  constructor(private readonly runContext: RunContext) {}

  addToRunCounts(difference: number): void {
    this.runCount += difference;
    this.unfinishedRunCount += difference;
  }

  /** After the final reply of the last unfinished run, no rejection can belong to a later call. */
  recordFinalReply(hasUnansweredPause: boolean): void {
    // The run of a restored context has no read, and so was not counted.
    this.unfinishedRunCount = Math.max(0, this.unfinishedRunCount - 1);
    if (this.unfinishedRunCount > 0 || hasUnansweredPause) return;
    this.markAnswered(getDecidedIds(this.runContext));
    this.activePauseIds.clear();
  }

  markAnswered(callIds: Set<string | undefined>): void {
    for (const callId of getRejectedIds(this.runContext)) {
      if (callIds.has(callId)) this.#answeredIds.add(callId);
    }
  }

  /** Returns the rejected calls that no stored result, compaction by the only run or end of all runs has followed. */
  findUnansweredIds(): string[] {
    return getRejectedIds(this.runContext).filter((callId) => !this.#answeredIds.has(callId));
  }
}

const trackersByContext = new WeakMap<RunContext, Map<string, RejectionTracker>>();

export function getRejectionTracker(runContext: RunContext, sessionId: string): RejectionTracker {
  const trackers = trackersByContext.get(runContext) ?? new Map<string, RejectionTracker>();
  const tracker = trackers.get(sessionId) ?? new RejectionTracker(runContext);
  trackersByContext.set(runContext, trackers.set(sessionId, tracker));
  return tracker;
}
