// Which stored items one run of the OpenAI Agents SDK has read or written. Its compaction may remove only those.
import { createHash } from "node:crypto";
import type { AgentInputItem } from "@openai/agents";
import { type History, isControl, type Position } from "./agent-history.js";
import { decodeItem } from "./agent-items.js";
import { findPendingCalls, getResultId, getToolCall, type ToolCall } from "./agent-tool-calls.js";
import { InvalidArgumentError } from "./errors.js";

const tokenPrefix = "r1-";

interface ViewState extends Position {
  rewriteVersion: number;
  /** Since the run's read, another writer has removed items, or the run has rewritten those of another writer. */
  isStale: boolean;
  /** The digests of the items before `nextIndex` that other writers have added since the run's read. */
  foreignDigests: string[];
  /** The calls that the run has stored without a result. */
  pendingCalls: ToolCall[];
}

function computeDigest(content: Buffer | string): string {
  return createHash("sha256").update(content).digest().toString("hex", 0, 16);
}

/**
 * Every write of a run is a compare-and-swap on `version`, which only `applyHistory` and `recordPosition` advance. So
 * the view accounts for each change of the session up to that version.
 */
export class RunView {
  /** False from a pause until the run's next receipt, because any serialized state can resume in its RunContext. */
  isIdentifiedByContext = true;

  private constructor(private state: ViewState) {}

  static fromHistory({ version, rewriteVersion, firstIndex, nextIndex }: History): RunView {
    const position = { version, rewriteVersion, firstIndex, nextIndex };
    return new RunView({ ...position, isStale: false, foreignDigests: [], pendingCalls: [] });
  }

  static fromToken(sessionId: string, token: string): RunView {
    const json = Buffer.from(token.slice(token.indexOf(".") + 1), "base64url").toString();
    if (token === formatToken(sessionId, json)) return new RunView(JSON.parse(json) as ViewState);
    throw new InvalidArgumentError(
      `resumeToken is ${JSON.stringify(token.slice(0, 40))}; ` +
        `expected a result of getResumeToken for session ${JSON.stringify(sessionId)}`,
    );
  }

  /** The session's version at the run's last read or write. It is 0 if the session did not exist. */
  get version(): number {
    return this.state.version;
  }

  get pendingCalls(): ToolCall[] {
    return this.state.pendingCalls;
  }

  formatToken(sessionId: string): string {
    return formatToken(sessionId, JSON.stringify(this.state));
  }

  /** Accounts for the changes of other writers, up to the whole session `history`. */
  applyHistory(history: History): void {
    const { state } = this;
    const { version, rewriteVersion, firstIndex, nextIndex } = history;
    // The run's own creation or truncation changes rewriteVersion too, but not beyond the version of that write.
    const isRewritten = rewriteVersion !== state.rewriteVersion && rewriteVersion > state.version;
    state.isStale ||= isRewritten || version < state.version || firstIndex > state.firstIndex;
    const addedMessages = history.messages.filter((_, offset) => (history.indexes[offset] ?? 0) >= state.nextIndex);
    const addedDigests = this.#removeOwnResults(addedMessages).map(computeDigest);
    const foreignDigests = state.isStale ? [] : state.foreignDigests.concat(addedDigests);
    this.state = { ...state, version, rewriteVersion, nextIndex, foreignDigests };
  }

  /** Records the result of the run's own compare-and-swap. */
  recordPosition(position: Partial<Position>): void {
    Object.assign(this.state, position);
  }

  /** Records the run's own removal. It can then store other writers' items again, which would pass for its own. */
  recordRemoval(position: Partial<Position>): void {
    this.recordPosition(position);
    this.state.isStale ||= this.state.foreignDigests.length > 0;
  }

  /** Records the calls and results among `items`, which the run has appended or, with `isCompaction`, left. */
  recordCalls(items: AgentInputItem[], isCompaction: boolean): void {
    this.state.pendingCalls = findPendingCalls(items, isCompaction ? [] : this.state.pendingCalls);
  }

  /** Returns the items of `history` that the run has not received, or undefined if others have removed any item. */
  findForeignMessages(history: History): Buffer[] | undefined {
    this.applyHistory(history);
    const { isStale, foreignDigests } = this.state;
    if (isStale) return undefined;
    const messagesByDigest = new Map(history.messages.map((message) => [computeDigest(message), message]));
    return foreignDigests.flatMap((digest) => messagesByDigest.get(digest) ?? []);
  }

  /**
   * Omits control messages, and the results of `pendingCalls`, which an earlier attempt to resume this run has stored.
   * A model refuses a history in which such a result outlives its call.
   */
  #removeOwnResults(messages: Buffer[]): Buffer[] {
    const ownCallIds = new Set<unknown>(this.state.pendingCalls.map(({ callId }) => callId));
    return messages.filter((message) => {
      const item = decodeItem(message);
      ownCallIds.delete(getToolCall(item)?.callId);
      return !isControl(message) && !ownCallIds.has(getResultId(item));
    });
  }
}

/** The digest detects a damaged token, and the token of another session. */
function formatToken(sessionId: string, json: string): string {
  return `${tokenPrefix}${computeDigest(`${sessionId}\n${json}`)}.${Buffer.from(json).toString("base64url")}`;
}
