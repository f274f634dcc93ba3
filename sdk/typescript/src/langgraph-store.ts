// The threads under one prefix: their cached sessions, and the guards through which each write passes.
import { unescape } from "node:querystring";
import { LRUCache } from "lru-cache";
import { SessionCache } from "./cached-session.js";
import { waitBeforeRetry } from "./concurrency.js";
import { HistoryChangedError } from "./errors.js";
import type { ChunkEncoder } from "./langgraph-chunks.js";
import { type Dependency, ThreadGuard } from "./langgraph-guard.js";
import type { ThreadLog, ThreadRecord } from "./langgraph-log.js";
import type { GraphRun } from "./langgraph-run.js";
import { logSuffix, type ThreadChange, ThreadSession } from "./langgraph-thread.js";
import type { WriterFence } from "./writer-fence.js";

/** Far more than the threads that one process uses during one step of a run. */
const maxGuardCount = 100_000;
/** A write stops waiting for a dependency after this many attempts in which its thread got no checkpoint. */
const maxIdleAttemptCount = 30;

export interface ThreadWrite {
  /** The checkpoint that the record stores or belongs to. */
  checkpointId: string;
  run: GraphRun | undefined;
  getDependencies(log: ThreadLog, guard: ThreadGuard): Dependency[];
  /** Describes what else the record needs and `log` lacks, if anything. */
  findMissingHistory?(log: ThreadLog): Promise<string | undefined>;
  encodeRecord(encoder: ChunkEncoder, log: ThreadLog): ThreadRecord | undefined;
}

interface Refusal {
  reason: string;
  /** Another caller may still store what is missing. */
  isTransient?: boolean;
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
    private readonly fence: WriterFence,
    private readonly prefix: string,
    cacheSize: number | undefined,
  ) {
    this.#sessions = new SessionCache((threadId) => this.#createSession(threadId), cacheSize);
  }

  useSession<Result>(threadId: string, operation: (session: ThreadSession) => Promise<Result>): Promise<Result> {
    return this.#sessions.useSession(threadId, operation);
  }

  async readLog(threadId: string, run?: GraphRun): Promise<ThreadLog> {
    const log = await this.useSession(threadId, (session) => session.readState());
    this.#guards.memo(threadId).observeLog(log);
    run?.observeLog(log);
    return log;
  }

  /** Throws `HistoryChangedError` if the thread has lost a dependency of `write`. */
  async appendRecord(threadId: string, write: ThreadWrite): Promise<ThreadLog> {
    const guard = this.#guards.memo(threadId);
    let previousCheckpointCount = 0;
    let idleAttemptCount = 0;
    for (let attemptCount = 1; ; attemptCount++) {
      const { log, refusal } = await this.#tryAppend(threadId, write, guard, attemptCount > 1);
      if (!refusal) return log;
      idleAttemptCount = log.checkpointCount === previousCheckpointCount ? idleAttemptCount + 1 : 0;
      previousCheckpointCount = log.checkpointCount;
      // The first attempt may have used a stale log.
      if ((attemptCount > 1 && !refusal.isTransient) || idleAttemptCount === maxIdleAttemptCount) {
        if (write.run) write.run.refusalReason = refusal.reason;
        else guard.addLostId(write.checkpointId);
        throw new HistoryChangedError(`thread ${JSON.stringify(threadId)}: ${refusal.reason}`);
      }
      await waitBeforeRetry(attemptCount);
    }
  }

  async *listThreads(): AsyncGenerator<string> {
    // A thread has two logs while it is being moved.
    const threadIds = new Set<string>();
    for await (const { sessionId } of this.fence.client.listAll(this.prefix)) {
      const threadId = unescape(sessionId.slice(this.prefix.length, -logSuffix.length));
      if (!sessionId.endsWith(logSuffix) || threadIds.has(threadId)) continue;
      threadIds.add(threadId);
      yield threadId;
    }
  }

  /** Appends the record unless a dependency is missing. The check and the append are one compare-and-swap. */
  async #tryAppend(threadId: string, write: ThreadWrite, guard: ThreadGuard, needsRead: boolean) {
    let result!: { log: ThreadLog; refusal: Refusal | undefined };
    const change: ThreadChange = async (encoder, log) => {
      result = { log, refusal: await findRefusal(log, write, guard) };
      return result.refusal ? undefined : write.encodeRecord(encoder, log);
    };
    await this.useSession(threadId, async (session) => {
      if (needsRead) await session.readState();
      await session.appendChange(change);
    });
    guard.observeLog(result.log);
    write.run?.observeLog(result.log);
    return result;
  }

  /** Escapes only the control characters, which a session ID cannot contain, and the escape character. */
  #createSession(threadId: string): ThreadSession {
    const escapedId = threadId.replace(/[%\p{Cc}]/gu, encodeURIComponent);
    return new ThreadSession(this.fence, [this.prefix, escapedId], encodeURIComponent(threadId));
  }
}

async function findRefusal(log: ThreadLog, write: ThreadWrite, guard: ThreadGuard): Promise<Refusal | undefined> {
  const { run } = write;
  if (run?.refusalReason !== undefined) return { reason: run.refusalReason };
  guard.observeLog(log);
  const missing = guard.findMissingDependencies(log, write.getDependencies(log, guard));
  // A run stores its checkpoints in order, so it does not wait for a parent.
  const key = run
    ? (run.findLostCheckpoint(log) ?? missing.find(({ isRequired }) => isRequired))
    : (missing.find((entry) => guard.isLost(entry)) ?? missing[0]);
  if (key) {
    const reason = `checkpoint ${key.checkpointId} is missing; the thread was deleted or restored to an earlier state`;
    return { reason, isTransient: !run && !guard.isLost(key) };
  }
  const reason = await write.findMissingHistory?.(log);
  return reason === undefined ? undefined : { reason };
}
