// The views of the runs that reach a session through a wrapper which forwards neither a receipt nor a RunContext, such as
// OpenAIResponsesCompactionSession. The runner reads before a run's spans, and writes within them. Only a pause can be
// stored outside them, if tracing has no task spans. The application's other calls in a trace are not a run's.
import { type AgentInputItem, getCurrentSpan, getCurrentTrace } from "@openai/agents";
import type { RunView } from "./agent-run-view.js";
import { findPendingCalls } from "./agent-tool-calls.js";

function isInRunSpan(): boolean {
  const spanData = getCurrentSpan()?.spanData as { type: string } | undefined;
  return spanData !== undefined && ["task", "agent", "turn"].includes(spanData.type);
}

export class WrappedRuns {
  /** The view of the session object's last read, unless the runner has made that read directly. */
  #lastView: RunView | undefined;
  #ignoresNextRead = false;
  /** The view of each trace's last append, and whether that was in a span of the run. */
  readonly #appendsByTrace = new WeakMap<object, { view: RunView; hasSpan: boolean }>();

  recordRead(view: RunView | undefined): void {
    if (!this.#ignoresNextRead || !this.#findTraceView()) this.#lastView = view;
    this.#ignoresNextRead = false;
  }

  /** The wrapper then reads the session, and stores the earlier items again if they are gone. That must be refused too. */
  recordRefusedClear(view: RunView | undefined): void {
    this.#ignoresNextRead = view !== undefined && this.hasView(view);
  }

  hasView(view: RunView): boolean {
    return this.#findTraceView() === view;
  }

  /** Returns the view of a run's append, which continues the last read. */
  findAppendView(items: AgentInputItem[]): RunView | undefined {
    const [trace, view, hasSpan] = [getCurrentTrace(), this.#lastView, isInRunSpan()];
    if (!trace || !view) return undefined;
    if (!hasSpan && !this.hasView(view) && findPendingCalls(items).length === 0) return undefined;
    this.#appendsByTrace.set(trace, { view, hasSpan });
    return view;
  }

  /**
   * Returns the view of a run's removal: that of the trace's last append. A later read does not count, because the
   * wrapper reads again between its request for a summary and its `clearSession`.
   */
  findRemovalView(): RunView | undefined {
    const view = this.#findTraceView();
    // The run's next append must not take this removal, or that of its tool, for another caller's.
    if (view || getCurrentSpan()) this.#lastView = view;
    return view;
  }

  #findTraceView(): RunView | undefined {
    const trace = getCurrentTrace();
    const append = trace ? this.#appendsByTrace.get(trace) : undefined;
    return append && (!append.hasSpan || isInRunSpan()) ? append.view : undefined;
  }
}
