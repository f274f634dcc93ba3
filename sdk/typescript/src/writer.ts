// The writer object of docs/writers.md, whose numbered rules the comments cite.
import { createCommitRequest } from "./commit-request.js";
import { InvalidArgumentError, OutcomeUnknownError, UnavailableError } from "./errors.js";
import { Interruption } from "./interruption.js";
import { requestSchema, validateOptions, writerCommitSchema } from "./options.js";
import type { CommitResult, Message, RequestOptions, WriterCommitOptions } from "./types.js";
import { maxMessageCount, validateJsonMetadata } from "./validation.js";
import { getResult, type pb } from "./wire.js";

/** What a buffered message counts as beyond its size. */
const messageOverhead = 64;
const noOptions = {};

export interface WriterLimits {
  maxInFlightCount: number;
  /** Bounds the appends that share a commit. */
  maxBatchSize: number;
  maxBufferedBytes: number;
}

/** The messages of one call, or of the appends that share a commit. */
class Batch {
  size = 0;
  /** Set when the commit has ended. */
  outcome: { response: pb.Response } | { error: unknown } | undefined;
  /** They are called in sequence order, when the outcome of the batch and of all earlier ones is known. */
  readonly listeners: (() => void)[] = [];

  constructor(
    readonly content: pb.CommitRequest,
    readonly isAppend: boolean,
  ) {
    for (const size of content.messageSizes) this.size += size;
  }

  get bufferedBytes(): number {
    return this.size + messageOverhead * this.content.messages.length;
  }

  /** Adds the messages of `next` and returns true, if both can be one commit. */
  tryMerge(next: Batch, maxBatchSize: number): boolean {
    const { messages, messageSizes } = this.content;
    if (!this.isAppend || !next.isAppend || this.size + next.size > maxBatchSize) return false;
    if (messages.length + next.content.messages.length > maxMessageCount) return false;
    messages.push(...next.content.messages);
    messageSizes.push(...next.content.messageSizes);
    this.size += next.size;
    return true;
  }
}

/**
 * Appends to one session in call order, and stores each message once. `QcommitClient.acquireWriter` returns it. Its
 * first failure is final, and is the result of every later call.
 */
export class Writer {
  /** The unacknowledged batches in sequence order. The first `#sentCount` have been sent. */
  readonly #batches: Batch[] = [];
  #sentCount = 0;
  #lastSequence = 0;
  #bufferedBytes = 0;
  /** The calls that wait at `maxBufferedBytes` in call order, each with the function that resumes it. */
  readonly #blocked = new Map<Batch, () => void>();
  #failure: { error: unknown } | undefined;
  #isClosed = false;
  /** The batch of `closeSession`, unless that call has failed before it entered the buffer. */
  #closingBatch: Batch | undefined;

  /** @internal */
  constructor(
    private readonly sessionId: string,
    /** The result of the commit that acquired the writer. No earlier writer can add a message after its `nextIndex`. */
    readonly acquisition: CommitResult,
    private readonly sendCommit: (request: pb.CommitRequest) => Promise<pb.Response>,
    private readonly limits: WriterLimits,
    failure?: Error,
  ) {
    this.#failure = failure && { error: failure };
  }

  get epoch(): number {
    return this.acquisition.writerEpoch as number;
  }

  /**
   * Copies `messages` into the buffer, and resolves without waiting for their commit. It waits only while the buffer is
   * full. The messages of one call are always in one commit.
   */
  async append(messages: readonly Message[], options: RequestOptions = {}): Promise<void> {
    validateOptions(options, requestSchema);
    const batch = this.#createAppend(messages);
    this.#checkOpen();
    if (messages.length === 0 || this.#tryAddBatch(batch)) return;
    await runInterruptibly(options, (interruption) => this.#waitForSpace(batch, interruption));
  }

  /** Commits with options after everything before it, and resolves with the result. */
  async commit(messages: readonly Message[], options: WriterCommitOptions = {}): Promise<CommitResult> {
    return this.#commitBatch(this.#createCommit(messages, options), options);
  }

  /** Commits the last messages, closes the session with them, and closes the writer. */
  async closeSession(messages: readonly Message[] = [], options: WriterCommitOptions = {}): Promise<CommitResult> {
    const batch = this.#createCommit(messages, options);
    batch.content.close = true;
    this.#closingBatch = batch;
    return this.#commitBatch(batch, options);
  }

  /** Resolves when the messages of all earlier calls are acknowledged. It does not wait for the bucket. */
  async flush(options: RequestOptions = {}): Promise<void> {
    validateOptions(options, requestSchema);
    await runInterruptibly(options, async (interruption) => {
      // An empty append takes its turn behind the calls that wait for space, and joins the last batch.
      if (this.#blocked.size > 0) {
        await this.#waitForSpace(this.#createAppend([]), interruption).catch((error: unknown) => {
          throw this.#failure ? error : createCanceledWaitError(interruption);
        });
      }
      const lastBatch = this.#batches.at(-1);
      if (lastBatch) await this.#waitForResult(lastBatch, interruption);
      else if (this.#failure) throw this.#failure.error;
    });
  }

  /** Refuses further messages, and flushes. It leaves the session open. */
  async close(options: RequestOptions = {}): Promise<void> {
    validateOptions(options, requestSchema);
    this.#isClosed = true;
    await this.flush(options);
  }

  #checkOpen(): void {
    if (this.#failure) throw this.#failure.error;
    if (this.#isClosed || this.#closingBatch) throw new InvalidArgumentError("the writer is closed");
  }

  #createAppend(messages: readonly Message[]): Batch {
    return new Batch(createCommitRequest(this.sessionId, "", messages, noOptions), true);
  }

  #createCommit(messages: readonly Message[], options: WriterCommitOptions): Batch {
    validateOptions(options, writerCommitSchema);
    const content = createCommitRequest(this.sessionId, "", messages, options);
    if (content.metadata !== undefined) validateJsonMetadata(content.metadata);
    this.#checkOpen();
    return new Batch(content, false);
  }

  #commitBatch(batch: Batch, options: RequestOptions): Promise<CommitResult> {
    return runInterruptibly(options, async (interruption) => {
      if (interruption.reason !== undefined || !this.#tryAddBatch(batch)) await this.#waitForSpace(batch, interruption);
      return this.#waitForResult(batch, interruption);
    });
  }

  #hasSpace(batch: Batch): boolean {
    return this.#bufferedBytes === 0 || this.#bufferedBytes + batch.bufferedBytes <= this.limits.maxBufferedBytes;
  }

  #tryAddBatch(batch: Batch): boolean {
    if (this.#blocked.size > 0 || !this.#hasSpace(batch)) return false;
    this.#addBatch(batch);
    return true;
  }

  /** Rule 2. */
  #addBatch(batch: Batch): void {
    if (batch.isAppend && batch.content.messages.length === 0) return;
    this.#bufferedBytes += batch.bufferedBytes;
    const lastUnsent = this.#batches.length > this.#sentCount ? this.#batches.at(-1) : undefined;
    if (!lastUnsent?.tryMerge(batch, this.limits.maxBatchSize)) this.#batches.push(batch);
    this.#sendBatches();
  }

  /** Rule 3. It resolves once `batch` is in the buffer, and otherwise `batch` has no effect. */
  async #waitForSpace(batch: Batch, interruption: Interruption): Promise<void> {
    // After a failure, nothing would resume the call.
    if (interruption.reason === undefined && !this.#failure) {
      await interruption.wait(Infinity, new Promise<void>((resolve) => this.#blocked.set(batch, resolve)));
      if (!this.#blocked.delete(batch)) return;
    }
    if (this.#failure) throw this.#failure.error;
    if (this.#closingBatch === batch) this.#closingBatch = undefined;
    this.#resumeBlockedCalls();
    throw new UnavailableError(`${interruption.reason} before the writer's buffer had space`);
  }

  #resumeBlockedCalls(): void {
    for (const [batch, resume] of this.#blocked) {
      if (!this.#failure) {
        if (!this.#hasSpace(batch)) return;
        this.#blocked.delete(batch);
        this.#addBatch(batch);
      }
      resume();
    }
  }

  async #waitForResult(batch: Batch, interruption: Interruption): Promise<CommitResult> {
    const isReported = () => !this.#batches.includes(batch);
    if (!isReported()) await interruption.wait(Infinity, new Promise<void>((resolve) => batch.listeners.push(resolve)));
    if (!batch.outcome || !isReported()) throw createCanceledWaitError(interruption);
    if ("error" in batch.outcome) throw batch.outcome.error;
    return getResult(batch.outcome.response, "commit");
  }

  #sendBatches(): void {
    while (this.#sentCount < Math.min(this.#batches.length, this.limits.maxInFlightCount)) {
      const batch = this.#batches[this.#sentCount++] as Batch;
      batch.content.writerEpoch = this.epoch;
      batch.content.sequence = ++this.#lastSequence;
      this.sendCommit(batch.content).then(
        (response) => this.#finishBatch(batch, { response }),
        (error: unknown) => this.#finishBatch(batch, { error }),
      );
    }
  }

  /** Rules 5 and 6. */
  #finishBatch(batch: Batch, outcome: Batch["outcome"]): void {
    if (this.#failure) return;
    batch.outcome = outcome;
    for (let first = this.#batches[0]; first; first = this.#batches[0]) {
      first.outcome = this.#failure ?? first.outcome;
      if (!first.outcome) break;
      if ("error" in first.outcome) this.#failure = first.outcome;
      this.#batches.shift();
      this.#sentCount--;
      this.#bufferedBytes -= first.bufferedBytes;
      for (const listener of first.listeners) listener();
    }
    if (!this.#failure) this.#sendBatches();
    this.#resumeBlockedCalls();
  }
}

function createCanceledWaitError({ reason }: Interruption): OutcomeUnknownError {
  return new OutcomeUnknownError(`${reason}, and the writer continues to send its messages`, "");
}

/** Without `timeoutMs`, a wait is bounded by the timeouts of the batches before it. */
async function runInterruptibly<Result>(
  { timeoutMs = Infinity, signal }: RequestOptions,
  task: (interruption: Interruption) => Promise<Result>,
): Promise<Result> {
  const interruption = new Interruption(performance.now() + timeoutMs, signal);
  try {
    return await task(interruption);
  } finally {
    interruption.dispose();
  }
}
