// Finds the view of the run that a request of the OpenAI Agents SDK names. The runner passes a receipt with an append,
// but only a RunContext with a compaction, and a serialized RunState keeps neither.
import type { AgentInputItem, RunContext } from "@openai/agents";
import { RunView } from "./agent-run-view.js";
import { findPendingCalls, getToolCall, type ToolCall } from "./agent-tool-calls.js";

/** The views of the open runs by session ID. All session objects of one client share them. */
type OpenViews = WeakMap<RunContext, Map<string, Set<RunView>>>;

type WriteKind = "append" | "blocked" | "compaction";

const viewsByClient = new WeakMap<object, OpenViews>();

/** The runner stores a model's output only when a run ends or pauses. */
function hasModelOutput(items: AgentInputItem[]): boolean {
  const lastItem = items.at(-1);
  return lastItem && "role" in lastItem ? lastItem.role === "assistant" : items.some(getToolCall);
}

/** The runs of one session that have not stored their final output. A failed run stays open, as it can resume. */
export class OpenRuns {
  readonly #openViews: OpenViews;
  /** The view from the caller's `resumeToken`. */
  readonly #tokenView: RunView | undefined;
  /** The `resumeToken`, until the first run of the session object has taken it. */
  #unusedToken: string | undefined;
  /** The views of the runs that have resumed without a token. Each starts at its run's first write, and never compacts. */
  readonly unidentifiedViews = new WeakMap<RunContext, RunView>();

  constructor(
    client: object,
    private readonly sessionId: string,
    resumeToken: string | undefined,
  ) {
    this.#openViews = viewsByClient.get(client) ?? new WeakMap();
    viewsByClient.set(client, this.#openViews);
    this.#unusedToken = resumeToken;
    this.#tokenView = resumeToken === undefined ? undefined : RunView.fromToken(sessionId, resumeToken);
  }

  addView(runContext: RunContext, view: RunView): void {
    this.#unusedToken = undefined;
    view.knownRejections = listRejections(runContext);
    this.#getViews(runContext).add(view);
  }

  listViews(runContext: RunContext): RunView[] {
    return [...this.#getViews(runContext)];
  }

  /**
   * Returns the view that all open runs of `runContext` have in common, or undefined if they differ. A context without
   * runs was deserialized, and only `resumeToken` identifies its run: call IDs and decisions can repeat.
   */
  findView(runContext: RunContext): RunView | undefined {
    const [views, tokenView] = [this.#getViews(runContext), this.#tokenView];
    if (tokenView && this.#unusedToken) {
      // A RunState that was not serialized still has the view from which the token came.
      for (const view of views) if (view.formatToken(this.sessionId) === this.#unusedToken) views.delete(view);
      this.addView(runContext, tokenView);
    }
    return this.listTokens(runContext).length === 1 ? [...views].at(-1) : undefined;
  }

  /** Returns the distinct tokens of the open runs of `runContext`. */
  listTokens(runContext: RunContext): string[] {
    const views = this.#getViews(runContext);
    // A resumed run can pause again without any write, and so without a view.
    if (views.size === 0 && this.#unusedToken) return [this.#unusedToken];
    return [...new Set([...views].map((view) => view.formatToken(this.sessionId)))];
  }

  /** Returns the view of an append without a receipt. Its state was serialized, so only `resumeToken` identifies it. */
  findResumedView(runContext: RunContext): RunView | undefined {
    const view = this.findView(runContext);
    if (view === this.#tokenView) return view;
    for (const openView of this.#getViews(runContext)) openView.isIdentifiedByContext = false;
    return undefined;
  }

  /**
   * Returns whether a request with `runContext` can come from another run than that of `view`, because an application
   * can resume any RunState in any RunContext. A decision for a stored call shows such a resumption, and so does a new
   * rejection. After an approval, the resumed run has stored a result without a receipt.
   */
  isAmbiguous(runContext: RunContext, view: RunView, storedItems: (AgentInputItem | undefined)[]): boolean {
    if (view === this.#tokenView) return false;
    if ([...listRejections(runContext)].some((rejection) => !view.knownRejections.has(rejection))) return true;
    return !view.isIdentifiedByContext || findDecidedIds(runContext, findPendingCalls(storedItems)).length > 0;
  }

  /**
   * Records that the run of `view` has stored `items`, with which it may have paused or ended. After the kind "blocked",
   * the output of a tripped guardrail, its state can run again.
   */
  recordItems(runContext: RunContext, view: RunView, items: AgentInputItem[], kind: WriteKind = "append"): void {
    view.recordCalls(items, kind === "compaction");
    const hasEnded = kind !== "blocked" && view.pendingCalls.length === 0 && hasModelOutput(items);
    if (view === this.unidentifiedViews.get(runContext)) {
      if (hasEnded) this.unidentifiedViews.delete(runContext);
      return;
    }
    view.isIdentifiedByContext = view.pendingCalls.length === 0;
    view.knownRejections = listRejections(runContext);
    const views = this.#getViews(runContext).add(view);
    if (hasEnded) views.delete(view);
  }

  #getViews(runContext: RunContext): Set<RunView> {
    const viewsBySessionId = this.#openViews.get(runContext) ?? new Map<string, Set<RunView>>();
    const views = viewsBySessionId.get(this.sessionId) ?? new Set();
    this.#openViews.set(runContext, viewsBySessionId.set(this.sessionId, views));
    return views;
  }
}

/** Omits the rejections of shell and patch tools, which their `onApproval` callback can make without a pause. */
function listRejections(runContext: RunContext): Set<string> {
  const calls = Object.entries(runContext.toJSON().approvals).flatMap(([toolName, { rejected }]) => {
    const callIds = Array.isArray(rejected) ? rejected : rejected ? [""] : [];
    return callIds.map((callId) => ({ toolName, callId, functionTool: false }));
  });
  return new Set(calls.filter((call) => runContext.isToolApproved(call) !== false).map((call) => JSON.stringify(call)));
}

/** Returns the IDs of the approved or rejected `calls`. Unlike `isToolApproved`, `toJSON` covers hosted MCP tools. */
function findDecidedIds(runContext: RunContext, calls: ToolCall[]): string[] {
  const records = Object.entries(runContext.toJSON().approvals);
  const isDecided = ({ toolName, callId }: ToolCall) =>
    records.some(([name, { approved, rejected }]) =>
      [approved, rejected].some((ids) => (Array.isArray(ids) ? ids.includes(callId) : ids && name === toolName)),
    );
  return calls.filter(isDecided).map(({ callId }) => callId);
}
