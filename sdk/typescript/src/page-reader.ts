import { HistoryChangedError, InvalidArgumentError, NotFoundError } from "./errors.js";
import type { Page, ReadOptions, WatchOptions } from "./types.js";

/** The duration of each long poll of `watchPages`. */
const watchWaitMs = 20_000;

type ReadFunction = (options: ReadOptions) => Promise<Page>;

/** Reads consecutive pages and checks that they belong to one history. */
class PageReader {
  isLimitReached = false;
  #rewriteVersion: number | undefined;

  /**
   * `options` selects the next page. `rewriteVersion` is that of the previous page, if any. It is 0 for a missing
   * session, which any history that starts at index 0 continues.
   */
  constructor(
    private readonly sessionId: string,
    private readonly read: ReadFunction,
    public options: ReadOptions,
    rewriteVersion?: number,
    private clusterId?: string,
  ) {
    this.#rewriteVersion = rewriteVersion;
  }

  /** Every message of a session that is created later is new. */
  recordMissingSession(): void {
    this.#rewriteVersion = 0;
    this.options = { ...this.options, fromIndex: 0, lastCount: undefined };
  }

  async readPage(): Promise<Page> {
    const { fromIndex = 0, limit, withCommitTimes, timeoutMs, signal } = this.options;
    const page = await this.read(this.options).catch((error: unknown) => {
      throw this.#rewriteVersion && error instanceof NotFoundError ? this.#createError("was deleted") : error;
    });
    if (this.clusterId && page.clusterId && page.clusterId !== this.clusterId) {
      throw this.#createError(`was restored or replaced (cluster ID ${page.clusterId}, before ${this.clusterId})`);
    }
    this.clusterId ??= page.clusterId;
    if (this.#rewriteVersion !== undefined) {
      if ((this.#rewriteVersion > 0 && page.rewriteVersion !== this.#rewriteVersion) || page.firstIndex < fromIndex) {
        throw this.#createError(`was truncated, recreated or restored at version ${page.rewriteVersion}`);
      }
      if (this.options.fromIndex !== undefined && page.firstIndex > fromIndex)
        throw this.#createError(`was trimmed from index ${fromIndex} to ${page.firstIndex}`);
    }
    this.#rewriteVersion = page.rewriteVersion;
    this.options = { fromIndex: page.nextIndex, withCommitTimes, timeoutMs, signal };
    if (limit) {
      this.options.limit = limit - page.messages.length;
      this.isLimitReached = this.options.limit === 0;
    }
    return page;
  }

  #createError(change: string): HistoryChangedError {
    return new HistoryChangedError(`session ${JSON.stringify(this.sessionId)} ${change} between two pages`);
  }
}

export async function* iteratePages(
  sessionId: string,
  read: ReadFunction,
  options: ReadOptions,
): AsyncGenerator<Page, void> {
  // Without this limit, commits during the iteration would add messages beyond lastCount.
  const limit = options.lastCount ? Math.min(options.lastCount, options.limit || Infinity) : options.limit;
  const reader = new PageReader(sessionId, read, { ...options, limit });
  for (;;) {
    const page = await reader.readPage();
    yield page;
    if (!page.hasMore || reader.isLimitReached) return;
  }
}

export async function* watchPages(
  sessionId: string,
  read: ReadFunction,
  { rewriteVersion, clusterId, ...options }: WatchOptions & Pick<Page, "clusterId">,
): AsyncGenerator<Page, void> {
  // A replacement of the history reuses indexes, so an index alone does not identify a position.
  if (options.fromIndex && !rewriteVersion) {
    throw new InvalidArgumentError(
      `fromIndex is ${options.fromIndex} and rewriteVersion is ${rewriteVersion}; ` +
        "pass the cursor or the rewriteVersion of the last page read, so that a replaced history is detected",
    );
  }
  const reader = new PageReader(sessionId, read, options, rewriteVersion, clusterId);
  while (!reader.isLimitReached) {
    const page = await reader.readPage().catch((error: unknown) => {
      if (!(error instanceof NotFoundError)) throw error;
      reader.recordMissingSession();
      return undefined;
    });
    if (page?.messages.length) yield page;
    if (!page?.hasMore) reader.options = { ...reader.options, afterVersion: page?.version ?? 0, waitMs: watchWaitMs };
  }
}
