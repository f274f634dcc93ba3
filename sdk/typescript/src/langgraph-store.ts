// The threads under one prefix: their cached sessions, and the guards through which each write passes.
import { unescape } from "node:querystring";
import { LRUCache } from "lru-cache";
import { SessionCache } from "./cached-session.js";
import type { QcommitClient } from "./client.js";
import { waitBeforeRetry } from "./concurrency.js";
import { HistoryChangedError } from "./errors.js";
import { type Dependency, ThreadGuard } from "./langgraph-guard.js";
import type { ThreadLog } from "./langgraph-log.js";
import { logSuffix, type ThreadChange, ThreadSession } from "./langgraph-thread.js";

/** Far more than the threads that one process uses during one step of a run. */
const maxGuardCount = 100_000;
/** A write stops waiting for a dependency after this many attempts in which its thread got no checkpoint. */
const maxIdleAttemptCount = 30;

export interface ThreadWrite {
  /** The checkpoint that the record stores or belongs to. */
  checkpointId: string;
  dependencies: Dependency[];
  encodeRecord: ThreadChange;
}

export class ThreadStore {
  readonly #sessions: SessionCache<ThreadSession>;
  // Unlike max, maxSize allocates nothing in advance.
  readonly #guards = new LRUCache<string, ThreadGuard>({
    maxSize: maxGuardCount,
    sizeCalculation: () => 1,
    memoMethod: () => new ThreadGuard(),
  });

  constructor(
    private readonly client: QcommitClient,
    private readonly prefix: string,
    cacheSize: number | undefined,
  ) {
    this.#sessions = new SessionCache((threadId) => this.#createSession(threadId), cacheSize);
  }

  useSession<Result>(threadId: string, operation: (session: ThreadSession) => Promise<Result>): Promise<Result> {
    return this.#sessions.useSession(threadId, operation);
  }

  async readLog(threadId: string): Promise<ThreadLog> {
    const log = await this.useSession(threadId, (session) => session.readState());
    this.#guards.memo(threadId).observeLog(log);
    return log;
  }

  /** Throws `HistoryChangedError` if the thread has lost a dependency of `write`. */
  async appendRecord(threadId: string, write: ThreadWrite): Promise<void> {
    const guard = this.#guards.memo(threadId);
    let previousCheckpointCount = 0;
    let idleAttemptCount = 0;
    for (let attemptCount = 1; ; attemptCount++) {
      const { log, missing } = await this.#tryAppend(threadId, write, guard);
      const dependency = missing.find((key) => guard.isLost(key)) ?? missing[0];
      if (!dependency) return;
      idleAttemptCount = log.checkpointCount === previousCheckpointCount ? idleAttemptCount + 1 : 0;
      previousCheckpointCount = log.checkpointCount;
      // The first attempt may have used a stale log.
      if ((attemptCount > 1 && guard.isLost(dependency)) || idleAttemptCount === maxIdleAttemptCount) {
        guard.addLostId(write.checkpointId);
        throw new HistoryChangedError(
          `thread ${JSON.stringify(threadId)} has no checkpoint ${dependency.checkpointId}; ` +
            "it was deleted or restored to an earlier state during the run",
        );
      }
      await waitBeforeRetry(attemptCount);
      await this.readLog(threadId);
    }
  }

  async *listThreads(): AsyncGenerator<string> {
    // A thread has two logs while it is being moved.
    const threadIds = new Set<string>();
    for await (const { sessionId } of this.client.listAll(this.prefix)) {
      const threadId = unescape(sessionId.slice(this.prefix.length, -logSuffix.length));
      if (!sessionId.endsWith(logSuffix) || threadIds.has(threadId)) continue;
      threadIds.add(threadId);
      yield threadId;
    }
  }

  /** Appends the record unless a dependency is missing. The check and the append are one compare-and-swap. */
  async #tryAppend(threadId: string, write: ThreadWrite, guard: ThreadGuard) {
    let result!: { log: ThreadLog; missing: Dependency[] };
    const change: ThreadChange = (encoder, log) => {
      result = { log, missing: guard.findMissingDependencies(log, write.dependencies) };
      return result.missing.length === 0 ? write.encodeRecord(encoder, log) : undefined;
    };
    await this.useSession(threadId, (session) => session.appendChange(change));
    guard.observeLog(result.log);
    return result;
  }

  /** Escapes only the control characters, which a session ID cannot contain, and the escape character. */
  #createSession(threadId: string): ThreadSession {
    const baseId = this.prefix + threadId.replace(/[%\p{Cc}]/gu, encodeURIComponent);
    return new ThreadSession(this.client, baseId, this.prefix + encodeURIComponent(threadId));
  }
}
