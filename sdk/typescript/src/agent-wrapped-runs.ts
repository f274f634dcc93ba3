// The views of the runs that reach a session through a wrapper which forwards neither a receipt nor a RunContext, such as
// OpenAIResponsesCompactionSession. The runner reads before it starts a run's trace, and writes within that trace.
import { getCurrentTrace } from "@openai/agents";
import type { RunView } from "./agent-run-view.js";

export class WrappedRuns {
  /** The view of the session object's last read, unless the runner has made that read directly. */
  lastView: RunView | undefined;
  readonly #viewsByTrace = new WeakMap<object, RunView>();

  hasView(view: RunView): boolean {
    const trace = getCurrentTrace();
    return trace !== null && this.#viewsByTrace.get(trace) === view;
  }

  /** Returns the view of an append. Within a trace, it continues the last read. */
  findAppendView(): RunView | undefined {
    const trace = getCurrentTrace();
    if (!trace || !this.lastView) return undefined;
    this.#viewsByTrace.set(trace, this.lastView);
    return this.lastView;
  }

  /**
   * Returns the view of a removal: that of the trace's last append. A later read does not count, because the wrapper
   * reads again between its request for a summary and its `clearSession`.
   */
  findRemovalView(): RunView | undefined {
    const trace = getCurrentTrace();
    if (!trace) return undefined;
    // The trace's next append must not take this removal for that of another caller.
    return (this.lastView = this.#viewsByTrace.get(trace));
  }
}
