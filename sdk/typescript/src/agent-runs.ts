// Finds the view of the run that a request of the OpenAI Agents SDK names. The runner passes a receipt with an append,
// but only a RunContext with a compaction, and a serialized RunState keeps neither.
import type { AgentInputItem, RunContext } from "@openai/agents";
import { LRUCache } from "lru-cache";
import { RunView } from "./agent-run-view.js";
import { findPendingCalls, getToolCall, type ToolCall } from "./agent-tool-calls.js";

/** Bounds the memory of `lastPauseTokens`. A run whose token was evicted needs `resumeToken` to compact. */
const maxTokenCacheSize = 8 << 20;

/** What all session objects of one client share. Both maps are by session ID. */
interface ClientRuns {
  openViews: WeakMap<RunContext, Map<string, Set<RunView>>>;
  lastPauseTokens: LRUCache<string, string>;
}

const runsByClient = new WeakMap<object, ClientRuns>();

/** The runner stores a model's output only when a run ends or pauses. */
function hasModelOutput(items: AgentInputItem[]): boolean {
  const lastItem = items.at(-1);
  return lastItem && "role" in lastItem ? lastItem.role === "assistant" : items.some(getToolCall);
}

/** The runs of one session that have not stored their final output. A failed run stays open, as it can resume. */
export class OpenRuns {
  readonly #clientRuns: ClientRuns;
  /** The view from the caller's `resumeToken`. */
  readonly #tokenView: RunView | undefined;
  /** The token belongs to the first run of its session object. */
  #isTokenUsed = false;

  constructor(
    client: object,
    private readonly sessionId: string,
    resumeToken: string | undefined,
  ) {
    this.#clientRuns = runsByClient.get(client) ?? {
      openViews: new WeakMap(),
      lastPauseTokens: new LRUCache<string, string>({
        maxSize: maxTokenCacheSize,
        sizeCalculation: (token, key) => token.length + key.length,
      }),
    };
    runsByClient.set(client, this.#clientRuns);
    this.#tokenView = resumeToken === undefined ? undefined : RunView.fromToken(sessionId, resumeToken);
  }

  addView(runContext: RunContext, view: RunView): void {
    this.#isTokenUsed = true;
    this.#getViews(runContext).add(view);
  }

  /**
   * Returns the view that all open runs of `runContext` have in common, or undefined if they differ. A context without
   * runs was deserialized, and continues the client's last pause if it has the decision for which that one waits.
   */
  findView(runContext: RunContext, newItems: AgentInputItem[] = []): RunView | undefined {
    const [views, tokenView] = [this.#getViews(runContext), this.#tokenView];
    if (tokenView && !this.#isTokenUsed) {
      // A RunState that was not serialized still has the view from which the token came.
      for (const view of views) if (view.formatToken(this.sessionId) === tokenView.pauseToken) views.delete(view);
      this.addView(runContext, tokenView);
    }
    const pauseToken = this.#clientRuns.lastPauseTokens.get(this.sessionId);
    if (views.size === 0 && pauseToken !== undefined) {
      const view = RunView.fromToken(this.sessionId, pauseToken);
      const hasResult = findPendingCalls(newItems, view.pendingCalls).length < view.pendingCalls.length;
      if (hasResult || findDecidedIds(runContext, view.pendingCalls).length > 0) views.add(view);
    }
    return this.listTokens(runContext).length === 1 ? [...views].at(-1) : undefined;
  }

  /** Returns the distinct tokens of the open runs of `runContext`. */
  listTokens(runContext: RunContext): string[] {
    return [...new Set([...this.#getViews(runContext)].map((view) => view.formatToken(this.sessionId)))];
  }

  /**
   * Returns whether a request with `runContext` can come from another run than that of `view`, because an application
   * can resume any RunState in any RunContext. A paused run continues only with a decision for one of its calls.
   */
  isAmbiguous(runContext: RunContext, view: RunView, storedItems: (AgentInputItem | undefined)[]): boolean {
    if (view === this.#tokenView) return false;
    const ownIds = new Set(findDecidedIds(runContext, view.pendingCalls));
    if (view.pendingCalls.length > 0 && ownIds.size === 0) return true;
    return findDecidedIds(runContext, findPendingCalls(storedItems)).some((callId) => !ownIds.delete(callId));
  }

  /** Records that the run of `view` has stored `items`, with which it may have paused or ended. */
  recordItems(runContext: RunContext, view: RunView, items: AgentInputItem[], isCompaction = false): void {
    view.recordCalls(items, isCompaction);
    const [views, { lastPauseTokens }] = [this.#getViews(runContext).add(view), this.#clientRuns];
    if (view.pendingCalls.length > 0) {
      view.pauseToken = view.formatToken(this.sessionId);
      lastPauseTokens.set(this.sessionId, view.pauseToken);
    } else if (hasModelOutput(items)) {
      views.delete(view);
      if (lastPauseTokens.peek(this.sessionId) === view.pauseToken) lastPauseTokens.delete(this.sessionId);
    }
  }

  #getViews(runContext: RunContext): Set<RunView> {
    const viewsBySessionId = this.#clientRuns.openViews.get(runContext) ?? new Map<string, Set<RunView>>();
    const views = viewsBySessionId.get(this.sessionId) ?? new Set();
    this.#clientRuns.openViews.set(runContext, viewsBySessionId.set(this.sessionId, views));
    return views;
  }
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
