// Relates the calls that a session gets from the runner of the OpenAI Agents SDK to runs, which have no ID. Nested and
// successive runs can share a RunContext, a subclass can omit it, and a resumed run does not read its input again.
import type { AgentInputItem, RunContext } from "@openai/agents";
import { CompactionSource } from "./agent-compaction.js";
import { encodeControl, type History } from "./agent-history.js";
import { decodeItem } from "./agent-items.js";
import type { Message } from "./types.js";

/** Bounds the sources of failed runs, whose end the session does not observe. */
const maxSourceCount = 16;

type RunSource = CompactionSource | ResumedSource;

interface Read {
  source: CompactionSource;
  runs: ActiveRuns;
}

function getCallId(item: AgentInputItem | undefined): string | undefined {
  return item && "callId" in item && typeof item.callId === "string" ? item.callId : undefined;
}

function isToolResult({ type }: AgentInputItem): boolean {
  return /_(result|output)$/.test(type ?? "");
}

/** Returns the call IDs of the tool calls that have no result in `items`, or of the results that have no call. */
function findUnpairedIds(items: AgentInputItem[], kind: "call" | "result"): string[] {
  const getIds = (isResult: boolean) =>
    items.flatMap((item) => (isToolResult(item) === isResult ? (getCallId(item) ?? []) : []));
  const pairedIds = new Set(getIds(kind !== "result"));
  return getIds(kind === "result").filter((callId) => !pairedIds.has(callId));
}

/** Means that the run which stored `callId` had read other items than those before it. Older SDKs accept this kind. */
function encodeDivergenceMarker(callId: string): string {
  return encodeControl("transaction", `qcommit/diverged/${callId}`, "");
}

/** Returns a marker for each tool call in `items` that awaits an approval. */
export function createDivergenceMarkers(items: AgentInputItem[]): string[] {
  return findUnpairedIds(items, "call").map(encodeDivergenceMarker);
}

/** The source of a run that was resumed with the results of `callIds`: the history up to those calls, and its writes. */
class ResumedSource {
  readonly #writes: [before: Message[], after: Message[]][] = [];

  constructor(private readonly callIds: string[]) {}

  recordWrite(before: Message[], after: Message[]): void {
    this.#writes.push([before, after]);
  }

  findConcurrentMessages(history: History): Buffer[] | "unknown" | undefined {
    const markers = this.callIds.map((callId) => Buffer.from(encodeDivergenceMarker(callId)));
    if (history.messages.some((message) => markers.some((marker) => marker.equals(message)))) return "unknown";
    const items = history.messages.map((message) => decodeItem(message));
    const storedIds = items.map((item) => (item && isToolResult(item) ? undefined : getCallId(item)));
    const offsets = this.callIds.map((callId) => storedIds.indexOf(callId));
    if (offsets.includes(-1)) return undefined;
    let readCount = Math.max(...offsets) + 1;
    // The adjacent calls belong to the same response of the model.
    while (storedIds[readCount] !== undefined) readCount++;
    const readIds = new Set(storedIds.slice(0, readCount).filter((id) => id !== undefined));
    const source = new CompactionSource(history.messages.slice(0, readCount));
    for (const write of this.#writes) source.recordWrite(...write);
    return source.findConcurrentMessages(history)?.filter((message) => {
      const callId = getCallId(decodeItem(message));
      return callId === undefined || !readIds.has(callId) || storedIds.includes(callId, readCount);
    });
  }
}

/** The runs of one `RunContext` that have not stored their result. */
export class ActiveRuns {
  /** Oldest first. A write belongs to the last one, as with nested runs. */
  #sources: RunSource[] = [];

  get isEmpty(): boolean {
    return this.#sources.length === 0;
  }

  addSource(source: RunSource): void {
    if (!this.#sources.includes(source)) this.#sources.push(source);
    if (this.#sources.length > maxSourceCount) this.#sources.splice(1, 1);
  }

  removeSource(source: RunSource): void {
    this.#sources = this.#sources.filter((other) => other !== source);
  }

  recordWrite(before: Message[], after: Message[]): void {
    this.#sources.at(-1)?.recordWrite(before, after);
  }

  /**
   * Returns a callback that records the write of `items`, encoded as `messages`, for the run that is the last one now.
   * The runner stores a model's output when a run ends or pauses.
   */
  prepareWrite(items: AgentInputItem[], messages: Message[]): () => void {
    const source = this.#sources.at(-1);
    const lastItem = items.at(-1);
    const lastRole = lastItem && "role" in lastItem ? lastItem.role : undefined;
    const hasToolCall = items.some((item) => getCallId(item) && !isToolResult(item));
    const endsRun = lastRole ? lastRole === "assistant" : hasToolCall;
    return () => {
      if (source && endsRun) this.removeSource(source);
      else source?.recordWrite([], messages);
    };
  }

  /** Ends all runs after a compaction. Only a single run whose summary was stored can continue, from an empty source. */
  resetSources(isReplaced: boolean): void {
    this.#sources = isReplaced && this.#sources.length === 1 ? [new CompactionSource([])] : [];
  }

  /** Returns the messages that the oldest run has not seen, or undefined if `history` lacks one that any run has. */
  findConcurrentMessages(history: History): Buffer[] | "unknown" | undefined {
    const results = this.#sources.map((source) => source.findConcurrentMessages(history));
    if (results.includes(undefined)) return undefined;
    return this.isEmpty || results.includes("unknown") ? "unknown" : results[0];
  }
}

/** Distinguishes the reads that start a run from those that the model does not receive. */
export class RunTracker {
  readonly #runsByContext = new WeakMap<RunContext, ActiveRuns>();
  readonly #runsWithoutContext = new ActiveRuns();
  /** By the returned array, and by each of its items. */
  readonly #reads = new WeakMap<object, Read>();
  /** The last read until the runner uses it. It identifies a read whose items a subclass has copied. */
  #unusedRead: Read | undefined;

  getRuns(runContext: RunContext | undefined): ActiveRuns {
    return (runContext && this.#runsByContext.get(runContext)) ?? this.#runsWithoutContext;
  }

  /** Like `getRuns`, for an append of `items`. A resumed run first stores the results of the calls that paused it. */
  getAppendingRuns(items: AgentInputItem[], runContext: RunContext | undefined): ActiveRuns {
    const callIds = findUnpairedIds(items, "result");
    if (!runContext || callIds.length === 0) return this.getRuns(runContext);
    const runs = this.#registerContext(runContext);
    if (runs.isEmpty) runs.addSource(new ResumedSource(callIds));
    return runs;
  }

  /** After a rejection or a model error, a resumed run appends no result first. Its approvals identify its calls. */
  restoreResumedSource(history: History, runContext: RunContext): void {
    if (!this.getRuns(runContext).isEmpty) return;
    const decisions = Object.values(runContext.toJSON().approvals);
    const decidedIds = new Set(decisions.flatMap(({ approved, rejected }) => [approved, rejected].flat()));
    const storedIds = history.messages.flatMap((message) => getCallId(decodeItem(message)) ?? []);
    const callIds = storedIds.filter((callId) => decidedIds.has(callId));
    if (callIds.length > 0) this.#registerContext(runContext).addSource(new ResumedSource(callIds));
  }

  /** Without `runContext`, a read of items is the application's own until `confirmModelInput`. */
  recordRead(items: AgentInputItem[], source: CompactionSource, runContext: RunContext | undefined): void {
    const read = { source, runs: runContext ? this.#registerContext(runContext) : this.#runsWithoutContext };
    for (const key of [items, ...items]) this.#reads.set(key, read);
    this.#unusedRead = read;
    if (runContext || items.length === 0) read.runs.addSource(source);
  }

  confirmModelInput(item: AgentInputItem): void {
    const read = this.#takeRead(item);
    read?.runs.addSource(read.source);
  }

  discardRead(items: AgentInputItem[]): void {
    const read = this.#takeRead(items);
    read?.runs.removeSource(read.source);
  }

  #takeRead(key: object): Read | undefined {
    const read = this.#reads.get(key) ?? this.#unusedRead;
    this.#unusedRead = undefined;
    return read;
  }

  #registerContext(runContext: RunContext): ActiveRuns {
    const runs = this.#runsByContext.get(runContext) ?? new ActiveRuns();
    this.#runsByContext.set(runContext, runs);
    return runs;
  }
}
