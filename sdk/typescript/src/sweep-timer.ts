/** The one timer of a client's calls. It keeps the process alive from `schedule` to `unref`. */
export class SweepTimer {
  #timer: NodeJS.Timeout | undefined;
  #sweepTime = Infinity;

  constructor(private readonly sweep: () => void) {}

  /** Runs a sweep at `sweepTime` or earlier. */
  schedule(sweepTime: number): void {
    if (this.#sweepTime <= sweepTime) {
      this.#timer?.ref();
      return;
    }
    this.cancel();
    this.#sweepTime = sweepTime;
    const runSweep = () => {
      this.cancel();
      // After a blocked event loop, responses that have arrived are read before their calls count as late.
      setImmediate(this.sweep);
    };
    this.#timer = setTimeout(runSweep, Math.ceil(sweepTime - performance.now()));
  }

  unref(): void {
    this.#timer?.unref();
  }

  cancel(): void {
    clearTimeout(this.#timer);
    this.#timer = undefined;
    this.#sweepTime = Infinity;
  }
}
