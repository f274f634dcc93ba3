// Relates the calls that a session gets from the runner of the OpenAI Agents SDK to runs, which have no ID. Runs can
// share a RunContext, a subclass can omit it, and the session does not observe the end of a failed run.
//
// So a compaction must be valid for every run that can have made it. A run's input is only known from its read or from
// the fingerprint of its pause, and is never inferred from the current items.
import { AsyncLocalStorage } from "node:async_hooks";
import { type AgentInputItem, getCurrentSpan, type RunContext } from "@openai/agents";
import { combineComparisons, CompactionSource, type Comparison } from "./agent-compaction.js";
import { createFingerprint, type Fingerprint } from "./agent-fingerprints.js";
import type { History } from "./agent-history.js";
import { decodeItem } from "./agent-items.js";
import { getPauseReferences } from "./agent-pause-references.js";
import { getDecidedIds, ResumedSource } from "./agent-pauses.js";
import { getRejectionTracker, type RejectionTracker } from "./agent-rejections.js";
import { findPendingIds, getCallId, getResultId } from "./agent-tool-calls.js";
import type { Message } from "./types.js";

/** Bounds the runs that a RunContext or an asynchronous context retains. */
const maxRunCount = 16;

/** The IDs of the reads that the caller has started or inherited, oldest first. */
const callerReadIds = new AsyncLocalStorage<number[]>();
let lastReadId = 0;

export interface RunStart {
  readId: number;
  /** The read was in a span, as of a tool or a hook, so the run of an earlier read can enclose it. */
  isNested: boolean;
  /** The number of calls that were approved or rejected before the read. */
  decisionCount: number;
}

interface Run extends RunStart {
  /** Undefined once the run has ended or paused. */
  source: CompactionSource | undefined;
  /** The compaction of another run has discarded `source`, although this run may still be active. */
  isSourceDiscarded?: boolean;
}

/** The inputs of the runs that can have made a call. */
interface Inputs {
  sources: CompactionSource[];
  resumedSource?: ResumedSource;
  hasUnknownInput: boolean;
}

interface Read {
  run: Run;
  runs: ContextRuns;
}

/** Must precede the first `await` of a read, so that the later calls of its run inherit the ID. */
export function startRead(runContext: RunContext | undefined): RunStart {
  const readId = ++lastReadId;
  if (runContext) callerReadIds.enterWith([...(callerReadIds.getStore() ?? []), readId].slice(-maxRunCount));
  return {
    readId,
    isNested: getCurrentSpan() !== null,
    decisionCount: runContext ? getDecidedIds(runContext).size : 0,
  };
}

/** The runner stores a model's output when a run ends or pauses. */
function hasModelOutput(items: AgentInputItem[]): boolean {
  const lastItem = items.at(-1);
  return lastItem && "role" in lastItem ? lastItem.role === "assistant" : items.some(getCallId);
}

/** The recent runs of one `RunContext`. */
export class ContextRuns {
  /** Oldest first. */
  #runs: Run[] = [];
  /** What a paused run has appended since its pause, and `lastReadId` at its last write. */
  #resumption: { messages: Message[]; readId: number; lacksPause?: boolean } | undefined;

  constructor(
    private readonly sessionId: string,
    readonly rejections?: RejectionTracker,
  ) {}

  addRun(run: Run): void {
    if (!this.#runs.includes(run)) this.#runs.push(run);
    if (this.#runs.length > maxRunCount) this.removeRun(this.#runs.find(({ source }) => !source) ?? this.#runs[1]);
  }

  removeRun(run: Run | undefined): void {
    this.#runs = this.#runs.filter((other) => other !== run);
  }

  recordWrite(before: Message[], after: Message[]): void {
    this.#findCallers().at(-1)?.source?.recordWrite(before, after);
  }

  /** Returns a callback that records the append of `items`, encoded as `messages`, for the caller's innermost run. */
  prepareAppend(items: AgentInputItem[], messages: Message[], runContext: RunContext | undefined): () => void {
    const run = this.#findCallers().at(-1);
    const decidedIds = new Set<string | undefined>(runContext && getDecidedIds(runContext));
    const resultIds = items.map(getResultId);
    const pauseIds = runContext ? this.#findUnansweredPauseIds(runContext, resultIds) : [];
    const lacksPause = pauseIds.length === 0;
    return () => {
      if (runContext) this.#updateActivePauses(runContext, pauseIds, hasModelOutput(items), run !== undefined);
      if (hasModelOutput(items)) {
        if (run) run.source = undefined;
        this.#resumption = findPendingIds(items).length > 0 ? { messages: [], readId: lastReadId } : undefined;
        return;
      }
      run?.source?.recordWrite([], messages);
      // The decision for a call of an agent tool has the ID of the inner call.
      if (!lacksPause || resultIds.some((callId) => decidedIds.has(callId))) {
        this.#resumption = { messages, readId: lastReadId, lacksPause };
      }
    };
  }

  /** Ends all runs after a compaction. Only a known caller whose summary was stored continues, from an empty source. */
  resetSources(isReplaced: boolean): void {
    const [caller, ...otherCallers] = this.#findCallers();
    for (const run of this.#runs) {
      if (run.source && run !== caller) run.isSourceDiscarded = true;
      run.source = undefined;
    }
    this.#resumption = undefined;
    if (caller && isReplaced && otherCallers.length === 0) caller.source = new CompactionSource([]);
  }

  /** Compares `history` with the input of every run that can be the caller. */
  findConcurrentMessages(history: History, runContext: RunContext): Comparison {
    const getPendingIds = () => findPendingIds(history.messages.map((message) => decodeItem(message)));
    const { sources, resumedSource, hasUnknownInput } = this.#findInputs(runContext, getPendingIds);
    const comparisons: Comparison[] = sources.map((source) => source.findConcurrentMessages(history));
    if (resumedSource) comparisons.push(resumedSource.findConcurrentMessages(history, sources.length > 0));
    if (hasUnknownInput) comparisons.push("unknown");
    return combineComparisons(history, comparisons);
  }

  /** Returns the input of every run that can be the caller, or none if one of them is unknown. */
  createFingerprints(runContext: RunContext): Fingerprint[] {
    // Without a read, only the references show which calls have results.
    const references = getPauseReferences(runContext, this.sessionId);
    const answeredIds = new Set(references.flatMap(({ isAnswered, callIds }) => (isAnswered ? callIds : [])));
    const getPendingIds = () => [...getDecidedIds(runContext)].filter((callId) => !answeredIds.has(callId));
    const { sources, resumedSource, hasUnknownInput } = this.#findInputs(runContext, getPendingIds);
    if (hasUnknownInput || resumedSource?.fingerprints.length === 0) return [];
    const fingerprints = [...sources.map(createFingerprint), ...(resumedSource?.fingerprints ?? [])];
    return fingerprints.length > maxRunCount ? [] : fingerprints;
  }

  /**
   * A rejection inside an agent tool has the ID of the inner call, which is in no pause. If only one pause can enclose
   * such a rejection, this returns the IDs of its calls.
   */
  findEnclosingCallIds(runContext: RunContext): string[] {
    const references = getPauseReferences(runContext, this.sessionId);
    const { unfinishedRunCount, activePauseIds } = getRejectionTracker(runContext, this.sessionId);
    if (unfinishedRunCount > 1 || this.#findCallers().length > 0 || !this.#hasUnreferencedRejection(runContext))
      return [];
    const [pause, otherPause] = references.filter(
      ({ isAnswered, pauseId }) => !isAnswered || activePauseIds.has(pauseId),
    );
    return pause?.isOnlyRun && !otherPause ? pause.callIds : [];
  }

  #hasUnreferencedRejection(runContext: RunContext): boolean {
    const referencedIds = getPauseReferences(runContext, this.sessionId).flatMap(({ callIds }) => callIds);
    const rejectedIds = getRejectionTracker(runContext, this.sessionId).findUnansweredIds();
    return rejectedIds.some((callId) => !referencedIds.includes(callId));
  }

  #findInputs(runContext: RunContext, getPendingIds: () => string[]): Inputs {
    const callers = this.#findCallers();
    const sources = callers.flatMap(({ source }) => source ?? []);
    const enclosingIds = this.findEnclosingCallIds(runContext);
    const decidedIds = new Set([...getDecidedIds(runContext), ...enclosingIds]);
    const { readId = 0, decisionCount = 0 } = callers[0] ?? {};
    const references = getPauseReferences(runContext, this.sessionId);
    const rejections = getRejectionTracker(runContext, this.sessionId);
    const { activePauseIds } = rejections;
    const rejectedIds = [...rejections.findUnansweredIds(), ...enclosingIds];
    const isRejectionUnreferenced = enclosingIds.length === 0 && this.#hasUnreferencedRejection(runContext);
    const hasRejectedPause = this.#findUnansweredPauseIds(runContext, rejectedIds).length > 0;
    const inheritedRuns = this.#findInheritedRuns();
    const mayBeActivePause = activePauseIds.size > 0 && !inheritedRuns;
    const inputs: Inputs = { sources, hasUnknownInput: rejections.unfinishedRunCount > 1 && rejectedIds.length > 0 };
    if (rejections.runCount > 1 && isRejectionUnreferenced) inputs.hasUnknownInput = true;
    if (inheritedRuns?.[0]?.isSourceDiscarded) inputs.hasUnknownInput = true;
    // A resumed run has no read, so it can inherit that of a failed run with the same context.
    const hasNewDecision = decidedIds.size > (this.#resumption ? 0 : decisionCount);
    if (!hasRejectedPause && !mayBeActivePause && !hasNewDecision) return inputs;
    const unansweredIds = getPendingIds().filter((callId) => decidedIds.has(callId));
    const mayBeResumed = mayBeActivePause || (this.#resumption?.readId ?? 0) >= readId || unansweredIds.length > 0;
    if (!hasRejectedPause && !mayBeResumed) return inputs;
    const addedMessages = this.#resumption?.messages ?? [];
    for (const { isAnswered, callIds } of references) if (isAnswered) for (const id of callIds) decidedIds.add(id);
    inputs.resumedSource = new ResumedSource({ references, decidedIds, unansweredIds, activePauseIds, addedMessages });
    // The references belong to other runs if the caller's decision has none.
    const lacksRejectedPause = !hasRejectedPause && isRejectionUnreferenced;
    if (mayBeResumed && (this.#resumption?.lacksPause || lacksRejectedPause)) inputs.hasUnknownInput = true;
    return inputs;
  }

  /** A write answers `pauseIds`, and may end its run. It ends an earlier pause's run only if no other can have made it. */
  #updateActivePauses(runContext: RunContext, pauseIds: string[], endsRun: boolean, hasOtherCaller: boolean): void {
    const { activePauseIds } = getRejectionTracker(runContext, this.sessionId);
    if (!endsRun) for (const pauseId of pauseIds) activePauseIds.add(pauseId);
    else if (!hasOtherCaller && pauseIds.length === 0 && activePauseIds.size === 1) activePauseIds.clear();
  }

  #findUnansweredPauseIds(runContext: RunContext, callIds: (string | undefined)[]): string[] {
    return getPauseReferences(runContext, this.sessionId)
      .filter(({ unansweredIds }) => unansweredIds.some((callId) => callIds.includes(callId)))
      .map(({ pauseId }) => pauseId);
  }

  /** Returns the active runs that can be the caller: all, unless the asynchronous context names the outermost one. */
  #findCallers(): Run[] {
    return (this.#findInheritedRuns() ?? this.#runs).filter(({ source }) => source);
  }

  #findInheritedRuns(): Run[] | undefined {
    const readIds = callerReadIds.getStore() ?? [];
    const inherited = readIds.flatMap((readId) => this.#runs.find((run) => run.readId === readId) ?? []);
    const outermostIndex = inherited.findLastIndex(({ isNested }) => !isNested);
    return outermostIndex < 0 ? undefined : inherited.slice(outermostIndex);
  }
}

/** Distinguishes the reads that start a run from those that the model does not receive. */
export class RunTracker {
  readonly #runsByContext = new WeakMap<RunContext, ContextRuns>();
  readonly #runsWithoutContext: ContextRuns;
  /** A read had a `RunContext`, so no subclass omits it. */
  #receivesContexts = false;
  /** By the returned array, and by each of its items. */
  readonly #reads = new WeakMap<object, Read>();
  /** The last read until the runner uses it. It identifies a read whose items a subclass has copied. */
  #unusedRead: Read | undefined;

  constructor(private readonly sessionId: string) {
    this.#runsWithoutContext = new ContextRuns(sessionId);
  }

  getRuns(runContext: RunContext | undefined): ContextRuns {
    if (!runContext || !this.#receivesContexts) return this.#runsWithoutContext;
    const rejections = getRejectionTracker(runContext, this.sessionId);
    const runs = this.#runsByContext.get(runContext) ?? new ContextRuns(this.sessionId, rejections);
    this.#runsByContext.set(runContext, runs);
    return runs;
  }

  /** Without `runContext`, a read of items is the application's own until `confirmModelInput`. */
  recordRead(items: AgentInputItem[], run: Run, runContext: RunContext | undefined): void {
    if (runContext) this.#receivesContexts = true;
    const read = { run, runs: this.getRuns(runContext) };
    for (const key of [items, ...items]) this.#reads.set(key, read);
    this.#unusedRead = read;
    read.runs.rejections?.addToRunCounts(1);
    // An empty read is never confirmed. It may be the application's own, so it must not rule out a resumed run.
    if (!runContext && items.length === 0) run.readId = 0;
    if (runContext || items.length === 0) read.runs.addRun(run);
  }

  confirmModelInput(item: AgentInputItem): void {
    const read = this.#takeRead(item);
    read?.runs.addRun(read.run);
  }

  discardRead(items: AgentInputItem[]): void {
    const read = this.#takeRead(items);
    read?.runs.removeRun(read.run);
    read?.runs.rejections?.addToRunCounts(-1);
  }

  #takeRead(key: object): Read | undefined {
    const read = this.#reads.get(key) ?? this.#unusedRead;
    this.#unusedRead = undefined;
    return read;
  }
}
