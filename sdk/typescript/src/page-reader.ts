import { HistoryChangedError, InvalidArgumentError, NotFoundError } from "./errors.js";
import type { ReadRequest } from "./protocol.js";
import type { Subscription } from "./transport.js";
import type { Page, ReadOptions, WatchOptions } from "./types.js";

/** The duration of a watch's request, if the node treats that as a long poll. */
const watchWaitMs = 20_000;
/** Bounds the pushes that a watch of a session can have queued. */
const pushCredit = 256 << 10;

/** Where a watch starts. */
export type WatchStart = Omit<WatchOptions, "cursor"> & Pick<Page, "clusterId" | "knownVersion">;

/** Follows consecutive pages, and checks that they belong to one history. */
class PagePosition {
  fromIndex: number | undefined;
  lastCount: number | undefined;
  /** The number of messages that remain of the limit. */
  remainingCount: number;
  /** That of the previous page, if any. It is 0 for a missing session, which any history from index 0 continues. */
  rewriteVersion: number | undefined;
  #clusterId: string | undefined;

  constructor(
    private readonly sessionId: string,
    start: WatchStart,
  ) {
    this.fromIndex = start.fromIndex;
    this.lastCount = start.lastCount;
    this.remainingCount = start.limit || Infinity;
    this.rewriteVersion = start.rewriteVersion;
    this.#clusterId = start.clusterId;
  }

  /** Selects the next page. */
  get range(): Pick<ReadOptions, "fromIndex" | "lastCount" | "limit"> {
    const { fromIndex, lastCount, remainingCount } = this;
    return { fromIndex, lastCount, limit: remainingCount === Infinity ? undefined : remainingCount };
  }

  /** Every message of a session that is created later is new. */
  recordMissingSession(): void {
    if (this.rewriteVersion) throw this.#createError("was deleted");
    this.rewriteVersion = 0;
    this.fromIndex = 0;
    this.lastCount = undefined;
  }

  recordPage(page: Page): void {
    const { fromIndex = 0, rewriteVersion } = this;
    if (this.#clusterId && page.clusterId && page.clusterId !== this.#clusterId) {
      throw this.#createError(`was restored or replaced (cluster ID ${page.clusterId}, before ${this.#clusterId})`);
    }
    this.#clusterId ??= page.clusterId;
    if (rewriteVersion !== undefined) {
      const isRewritten = (rewriteVersion > 0 && page.rewriteVersion !== rewriteVersion) || page.firstIndex < fromIndex;
      if (isRewritten && !page.truncated) {
        throw this.#createError(`was truncated, recreated or restored at version ${page.rewriteVersion}`);
      }
      if (this.fromIndex !== undefined && page.firstIndex > fromIndex)
        throw this.#createError(`was trimmed from index ${fromIndex} to ${page.firstIndex}`);
    }
    this.rewriteVersion = page.rewriteVersion;
    this.fromIndex = page.nextIndex;
    this.lastCount = undefined;
    this.remainingCount -= page.messages.length;
  }

  #createError(change: string): HistoryChangedError {
    return new HistoryChangedError(`session ${JSON.stringify(this.sessionId)} ${change} between two pages`);
  }
}

export async function* iteratePages(
  sessionId: string,
  read: (options: ReadOptions) => Promise<Page>,
  options: ReadOptions,
): AsyncGenerator<Page, void> {
  // Without this limit, commits during the iteration would add messages beyond lastCount.
  const limit = options.lastCount ? Math.min(options.lastCount, options.limit || Infinity) : options.limit;
  const position = new PagePosition(sessionId, { ...options, limit });
  const { withCommitTimes, timeoutMs, signal } = options;
  for (; ; options = { withCommitTimes, timeoutMs, signal }) {
    const page = await read({ ...options, ...position.range }).catch((error: unknown) => {
      if (error instanceof NotFoundError) position.recordMissingSession();
      throw error;
    });
    position.recordPage(page);
    yield page;
    if (!page.hasMore || position.remainingCount === 0) return;
  }
}

/** Follows "Watching a session" in docs/subscriptions.md. It yields each page with the result of `formatCursor`. */
export async function* watchPages(
  sessionId: string,
  subscribe: (request: ReadRequest) => Subscription,
  formatCursor: (page: Page) => string,
  start: WatchStart,
): AsyncGenerator<Page & { cursor: string }, void> {
  // A replacement of the history reuses indexes, so an index alone does not identify a position.
  if (start.fromIndex && !start.rewriteVersion) {
    throw new InvalidArgumentError(
      `fromIndex is ${start.fromIndex} and rewriteVersion is ${start.rewriteVersion}; ` +
        "pass the cursor or the rewriteVersion of the last page read, so that a replaced history is detected",
    );
  }
  const position = new PagePosition(sessionId, start);
  const { withCommitTimes, withMetadata, withTruncations } = start;
  let { knownVersion } = start;
  let lastPage: Pick<Page, "version" | "hasMore"> | undefined;
  let lastMetadata: Buffer | undefined;
  for (let needsLongPoll = false; ;) {
    const request: ReadRequest = { sessionId, ...position.range, withCommitTimes, withMetadata, withTruncations };
    if (withTruncations) request.knownVersion = knownVersion ?? position.rewriteVersion;
    if (!lastPage?.hasMore) request.pushCredit = pushCredit;
    if (needsLongPoll) Object.assign(request, { afterVersion: lastPage?.version, waitMs: watchWaitMs });
    const subscription = subscribe(request);
    try {
      for (let response = await takeFirstPage(subscription); response; response = await subscription.takePage()) {
        const page = response.read;
        // An event stream has no limit, so a read takes the last page.
        if (page && page.messages.length > position.remainingCount) break;
        lastPage = { version: page?.version ?? 0, hasMore: page?.hasMore ?? false };
        if (!page?.version) {
          position.recordMissingSession();
          continue;
        }
        position.recordPage(page);
        ({ knownVersion } = page);
        if (lastMetadata && page.metadata?.equals(lastMetadata)) delete page.metadata;
        else if (page.metadata) lastMetadata = Buffer.from(page.metadata);
        const isLast = page.closed === true && !page.hasMore;
        if (page.messages.length > 0 || page.truncated || page.metadata || isLast) {
          yield Object.assign(page, { cursor: formatCursor(page) });
        }
        if (isLast || position.remainingCount === 0) return;
      }
    } finally {
      subscription.cancel();
    }
    needsLongPoll = subscription.needsLongPoll && lastPage?.hasMore === false;
  }
}

/** Returns a response without a page for a missing session. */
function takeFirstPage(subscription: Subscription): ReturnType<Subscription["takePage"]> {
  return subscription.takePage().catch((error: unknown) => {
    if (error instanceof NotFoundError) return { id: 0 };
    throw error;
  });
}
