import { abortedReason, type Call, closedReason } from "./call.js";
import { BufferFullError } from "./errors.js";
import type { ClientOptions } from "./types.js";

/** Bounds the number and the size of a client's incomplete calls. */
export class InFlightLimit {
  isClosed = false;
  readonly #maxCount: number;
  readonly #maxBytes: number;
  #count = 0;
  #bytes = 0;

  constructor({ maxInFlightCount = 65_536, maxInFlightBytes = 256 << 20 }: ClientOptions) {
    this.#maxCount = maxInFlightCount;
    this.#maxBytes = maxInFlightBytes;
  }

  get isFull(): boolean {
    return this.#count >= this.#maxCount || this.#bytes >= this.#maxBytes;
  }

  /** Throws the error of a call that cannot start. Otherwise `releaseCall` must follow. */
  admitCall(call: Call): void {
    if (this.isClosed) throw call.createInterruptionError(closedReason);
    if (call.signal?.aborted) throw call.createInterruptionError(abortedReason);
    if (call.isWatch) return;
    if (this.isFull && !call.isWriterBatch) {
      const limits = `maxInFlightCount (${this.#maxCount}) or maxInFlightBytes (${this.#maxBytes})`;
      throw new BufferFullError(`the client is at ${limits}`, 0);
    }
    this.#count++;
    this.#bytes += call.size;
  }

  releaseCall(call: Call): void {
    if (call.isWatch) return;
    this.#count--;
    this.#bytes -= call.size;
  }
}
