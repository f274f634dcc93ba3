// Which stored items one run of the OpenAI Agents SDK has read or written. Its compaction may remove only those.
import { createHash } from "node:crypto";
import type { AgentInputItem } from "@openai/agents";
import { findOriginVersion, type History, type Position } from "./agent-history.js";
import { decodeItem, isCompaction } from "./agent-items.js";
import { findPendingCalls, getResultId, getToolCall, type ToolCall } from "./agent-tool-calls.js";
import { InvalidArgumentError } from "./errors.js";
import type { Message } from "./types.js";

const tokenPrefix = "r1-";

/** The run has not received the items before `firstIndex`. */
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
  /** The rejections that the run's RunContext had at the run's last read or receipt. */
  knownRejections = new Set<string>();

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

  /** Whether the run has read every item that the session had at `version`. */
  get hasReadAll(): boolean {
    return !this.state.isStale && this.state.foreignDigests.length === 0;
  }

  /** Records that of `history`, which it has read, the run has received only `items`. */
  restrictToItems(history: History, items: AgentInputItem[]): void {
    // An override may convert the items, so they are compared only if some are missing.
    if (history.version !== this.version || items.length >= history.messages.length) return;
    const storedItems = history.messages.map(decodeItem);
    if (items.length >= storedItems.filter(Boolean).length) return;
    let itemIndex = items.length - 1;
    const unreadOffset = storedItems.findLastIndex(
      (item) => item && JSON.stringify(item) !== JSON.stringify(items[itemIndex--]),
    );
    this.state.firstIndex = (history.indexes[unreadOffset] ?? 0) + 1;
  }

  /** Returns false if the conversation that the run has read may have been deleted or replaced by `history`. */
  isContinuedBy(history: History): boolean {
    return !this.#isRewritten(history) || (findOriginVersion(history) ?? Infinity) <= this.version;
  }

  /** Accounts for the changes of other writers, up to the whole session `history`. */
  applyHistory(history: History): void {
    const { state } = this;
    const { version, rewriteVersion, firstIndex, nextIndex } = history;
    if (state.version === 0) state.firstIndex = firstIndex;
    state.isStale ||= this.#isRewritten(history) || firstIndex > state.firstIndex;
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
  recordRemoval(position: Partial<Position>, history?: History): void {
    // A replacement gives the unread items of `history` new indexes.
    const movesUnread = history && position.firstIndex !== undefined && history.firstIndex < this.state.firstIndex;
    this.recordPosition(position);
    this.state.isStale ||= this.state.foreignDigests.length > 0 || (movesUnread ?? false);
  }

  /** Records the run's own compaction, in which `unreadCount` stored messages precede the summary. */
  recordCompaction(position: Partial<Position>, unreadCount: number, isPlain: boolean): void {
    this.recordPosition(position);
    if (isPlain) this.state.firstIndex += unreadCount;
    else this.state.isStale ||= unreadCount > 0;
  }

  /** Records the calls and results among `items`, which the run has appended or, with `replacesHistory`, left. */
  recordCalls(items: AgentInputItem[], replacesHistory: boolean): void {
    this.state.pendingCalls = findPendingCalls(items, replacesHistory ? [] : this.state.pendingCalls);
  }

  /**
   * Returns the items that other writers have added to `history`, which the view has applied. Returns undefined if a
   * summary of the run would bring removed items back, or would hide another summary.
   */
  findForeignMessages(history: History): Buffer[] | undefined {
    if (this.state.isStale) return undefined;
    const messagesByDigest = new Map<string, Buffer[]>();
    for (const message of history.messages.filter(decodeItem)) {
      const digest = computeDigest(message);
      if (!messagesByDigest.get(digest)?.push(message)) messagesByDigest.set(digest, [message]);
    }
    const messages = this.state.foreignDigests
      .toReversed()
      .flatMap((digest) => messagesByDigest.get(digest)?.pop() ?? [])
      .reverse();
    return messages.some((message) => isCompaction(decodeItem(message))) ? undefined : messages;
  }

  /** Returns the items of `history` that precede those which the run has read. */
  findUnreadMessages({ messages, indexes }: History): Buffer[] {
    return messages.filter((message, offset) => (indexes[offset] ?? 0) < this.state.firstIndex && decodeItem(message));
  }

  /** The run's own creation or truncation changes `rewriteVersion` too, but not beyond the version of that write. */
  #isRewritten({ version, rewriteVersion }: History): boolean {
    const { state } = this;
    if (state.version === 0) return false;
    return version < state.version || (rewriteVersion !== state.rewriteVersion && rewriteVersion > state.version);
  }

  /**
   * Omits the messages that are not items, and the results of `pendingCalls`, which an earlier attempt to resume this
   * run has stored. A model refuses a history in which such a result outlives its call.
   */
  #removeOwnResults(messages: Buffer[]): Buffer[] {
    const ownCallIds = new Set<unknown>(this.state.pendingCalls.map(({ callId }) => callId));
    return messages.filter((message) => {
      const item = decodeItem(message);
      ownCallIds.delete(getToolCall(item)?.callId);
      return item && !ownCallIds.has(getResultId(item));
    });
  }
}

/** Returns `messages` with `foreignMessages` directly after the last compaction item, which would else hide them. */
export function placeAfterSummary(messages: Message[], foreignMessages: Buffer[]): Message[] {
  const foreignSet = new Set<Message>(foreignMessages);
  const ownMessages = messages.filter((message) => !foreignSet.has(message));
  const summaryOffset = ownMessages.findLastIndex((message) => isCompaction(decodeItem(Buffer.from(message))));
  const insertionOffset = summaryOffset + 1 || ownMessages.length;
  return [...ownMessages.slice(0, insertionOffset), ...foreignMessages, ...ownMessages.slice(insertionOffset)];
}

/** The digest detects a damaged token, and the token of another session. */
function formatToken(sessionId: string, json: string): string {
  return `${tokenPrefix}${computeDigest(`${sessionId}\n${json}`)}.${Buffer.from(json).toString("base64url")}`;
}
