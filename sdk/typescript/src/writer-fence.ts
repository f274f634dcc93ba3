import type { QcommitClient } from "./client.js";
import { InvalidArgumentError } from "./errors.js";
import type { CommitOptions, CommitResult, Message, WriteOptions } from "./types.js";
import { runAfterUnknownWrite } from "./unknown-writes.js";

/** Sends the writes of one adapter object, each with the epoch that the object has acquired for its session, if any. */
export class WriterFence {
  readonly #epochs = new Map<string, number>();

  constructor(readonly client: QcommitClient) {}

  hasEpoch(sessionId: string): boolean {
    return this.#epochs.has(sessionId);
  }

  /** The caller must serialize the acquisitions of a session. */
  async acquireEpoch(sessionId: string, options: CommitOptions = {}): Promise<number> {
    // A stalled run that shares the object would write with the new epoch too.
    if (this.hasEpoch(sessionId)) {
      throw new InvalidArgumentError(
        `this object has already acquired the writer of session ${JSON.stringify(sessionId)}; create one for each run`,
      );
    }
    const epoch = (await this.client.commit(sessionId, [], { ...options, acquireWriter: true })).writerEpoch as number;
    this.#epochs.set(sessionId, epoch);
    return epoch;
  }

  commit(sessionId: string, messages: readonly Message[], options: CommitOptions = {}): Promise<CommitResult> {
    options = { ...options, writerEpoch: this.#epochs.get(sessionId) };
    return runAfterUnknownWrite(this.client, sessionId, options, () =>
      this.client.commit(sessionId, messages, options),
    );
  }

  delete(sessionId: string, options: WriteOptions = {}): Promise<boolean> {
    options = { ...options, writerEpoch: this.#epochs.get(sessionId) };
    return runAfterUnknownWrite(this.client, sessionId, options, () => this.client.delete(sessionId, options));
  }
}
