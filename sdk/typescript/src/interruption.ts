import { abortedReason, timeoutReason } from "./call.js";

/** `setTimeout` replaces a longer delay with 1 ms. */
export const maxTimerDelayMs = 2 ** 31 - 1;

/** One listener serves all users of a signal, because Node.js warns at the eleventh. */
const interruptionsBySignal = new WeakMap<AbortSignal, Set<Interruption>>();

/**
 * Ends the current step of one task at its deadline, its signal or a call of `interrupt`. It shares no timer with
 * other tasks, because an edge runtime cancels the timers of each of its requests when that has ended.
 */
export class Interruption {
  /** Set once the task must end. */
  reason: string | undefined;
  #endStep: (() => void) | undefined;
  #timer: ReturnType<typeof setTimeout> | undefined;
  readonly #signalUsers: Set<Interruption> | undefined;

  /** The caller must call `dispose`. */
  constructor(
    public deadline: number,
    signal?: AbortSignal,
  ) {
    if (!signal) return;
    if (signal.aborted) this.reason = abortedReason;
    const users = interruptionsBySignal.get(signal) ?? new Set();
    if (!interruptionsBySignal.has(signal)) {
      interruptionsBySignal.set(signal, users);
      signal.addEventListener("abort", () => users.forEach((user) => user.interrupt(abortedReason)));
    }
    this.#signalUsers = users.add(this);
  }

  interrupt(reason: string): void {
    this.reason ??= reason;
    this.#endStep?.();
  }

  /** Replaces the current step. `endStep` is called after `timeoutMs` or at an interruption, unless the step has ended. */
  startStep(timeoutMs: number, endStep: () => void): void {
    this.finishStep();
    this.#endStep = endStep;
    const remainingMs = this.deadline - performance.now();
    const delayMs = Math.min(timeoutMs, remainingMs);
    const handleTimeout = () => {
      // After a blocked event loop, a response that has arrived is read before it counts as late.
      this.#timer = setTimeout(timeoutMs < remainingMs ? endStep : () => this.interrupt(timeoutReason));
    };
    if (this.reason !== undefined) endStep();
    else if (delayMs <= maxTimerDelayMs) this.#timer = setTimeout(handleTimeout, Math.max(Math.ceil(delayMs), 0));
  }

  finishStep(): void {
    clearTimeout(this.#timer);
    this.#endStep = undefined;
  }

  /** Resolves after `delayMs`, at an interruption, or when `event` has resolved. */
  async wait(delayMs: number, event?: Promise<unknown>): Promise<void> {
    await new Promise<unknown>((resolve) => {
      this.startStep(delayMs, () => resolve(undefined));
      void event?.then(resolve);
    });
    this.finishStep();
  }

  dispose(): void {
    this.finishStep();
    this.#signalUsers?.delete(this);
  }
}
