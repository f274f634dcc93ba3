// A run of the OpenAI Agents SDK that pauses for a tool approval can resume in another process, and does not read its
// input again. So the write that pauses it has a control message, which identifies the items that it has read.
import { createHash } from "node:crypto";
import type { AgentInputItem, RunContext } from "@openai/agents";
import { combineComparisons, CompactionSource, type Comparison } from "./agent-compaction.js";
import { decodeControl, encodeControl, type History, isControl } from "./agent-history.js";
import { decodeItem } from "./agent-items.js";
import { findPendingIds, getCallId, getResultId } from "./agent-tool-calls.js";
import type { Message } from "./types.js";

/** Older SDKs accept a control message of the kind "transaction" with any ID. */
const pauseOperationId = "qcommit/pause";

interface Pause {
  /** The tool calls without a result. It is empty if the runner omitted them, because a compaction item followed. */
  callIds: string[];
  /** The number of items in the session after the write, and their digest. */
  itemCount: number;
  digest: string;
  /** Those of the items that the run has neither read nor added. */
  unreadOffsets: number[];
}

/** The method by which a `RunState` serializes its context. */
interface SerializableContext {
  _toJSONForRunState?(agentIds: { get(): string }): { approvalInvocations?: { invocations?: object }[] };
}

/** Returns the IDs of the calls that were approved or rejected. `toJSON` omits those of permanent decisions. */
export function getDecidedIds(runContext: RunContext): Set<string> {
  const decisions = Object.values(runContext.toJSON().approvals).flatMap((entry) => [entry.approved, entry.rejected]);
  const state = (runContext as SerializableContext)._toJSONForRunState?.({ get: () => "agent" });
  const invocationIds = state?.approvalInvocations?.flatMap(({ invocations = {} }) => Object.keys(invocations));
  return new Set([...decisions, invocationIds].flat().filter((callId) => typeof callId === "string"));
}

function computeDigest(messages: Message[]): string {
  const hash = createHash("sha256");
  for (const message of messages) hash.update(`${Buffer.byteLength(message)} `).update(message);
  return hash.digest("base64url");
}

/** `messages` are all items of the session after the write of `items`. `unreadMessages` are elements of it. */
export function encodePause(items: AgentInputItem[], messages: Message[], unreadMessages: Message[]): string {
  const unread = new Set(unreadMessages);
  const pause: Pause = {
    callIds: findPendingIds(items),
    itemCount: messages.length,
    digest: computeDigest(messages),
    unreadOffsets: messages.flatMap((message, offset) => (unread.has(message) ? offset : [])),
  };
  return encodeControl("transaction", pauseOperationId, JSON.stringify(pause));
}

export function decodePause(message: Buffer): Pause | undefined {
  const control = decodeControl(message);
  if (control?.[0] !== "transaction" || control[1] !== pauseOperationId) return undefined;
  return JSON.parse(control[2]) as Pause;
}

/** Compares a history with the pauses from which a run with `decidedIds` can have resumed. */
export class ResumedSource {
  readonly #messages: Buffer[];
  readonly #items: (AgentInputItem | undefined)[];
  readonly #pauses: Pause[];
  readonly #addedResultIds: string[];

  /** The run has appended `addedMessages` since it resumed. */
  constructor(
    private readonly history: History,
    private readonly decidedIds: Set<string | undefined>,
    private readonly addedMessages: Message[],
  ) {
    this.#messages = history.messages.filter((message) => !isControl(message));
    this.#items = this.#messages.map((message) => decodeItem(message));
    this.#pauses = history.messages.flatMap((message) => decodePause(message) ?? []);
    this.#addedResultIds = addedMessages.flatMap((message) => getResultId(decodeItem(Buffer.from(message))) ?? []);
  }

  /** Returns the decided calls whose results are not stored. A rejection is only stored with the run's output. */
  findUnansweredIds(): string[] {
    return findPendingIds(this.#items).filter((callId) => this.decidedIds.has(callId));
  }

  findConcurrentMessages(): Comparison {
    const lastPause =
      this.#pauses.findLast(({ callIds }) => callIds.some((callId) => this.decidedIds.has(callId))) ??
      this.#pauses.findLast((pause) => this.#hasOnlyOmittedCalls(pause));
    if (!lastPause) {
      // The runner stores a call before its result, so one that was not summarized has been removed.
      const mayHaveCall = this.#items.some(
        (item) => item?.type === "compaction" || this.decidedIds.has(getCallId(item)),
      );
      return mayHaveCall || this.#addedResultIds.length === 0 ? "unknown" : undefined;
    }
    // A shared RunContext can have the decisions of a later run too.
    const otherPauses = [...this.#addedResultIds, ...this.findUnansweredIds()].flatMap(
      (callId) => this.#pauses.findLast(({ callIds }) => callIds.includes(callId)) ?? [],
    );
    const comparisons = [...new Set([lastPause, ...otherPauses])].map((pause) => this.#comparePause(pause));
    return combineComparisons(this.history, comparisons);
  }

  /** No ID relates such a pause to its run, so nothing but that run's results may follow it. */
  #hasOnlyOmittedCalls({ callIds, itemCount }: Pause): boolean {
    return callIds.length === 0 && this.#items.slice(itemCount).every((item) => this.decidedIds.has(getResultId(item)));
  }

  #comparePause({ callIds, itemCount, digest, unreadOffsets }: Pause): Comparison {
    const messages = this.#messages.slice(0, itemCount);
    if (computeDigest(messages) !== digest) return undefined;
    const unread = new Set(unreadOffsets);
    const addedSource = new CompactionSource(this.addedMessages);
    const laterMessages = addedSource.findConcurrentMessages({
      ...this.history,
      messages: this.#messages.slice(itemCount),
    });
    if (!laterMessages) return undefined;
    // An earlier attempt to resume the run may have stored results. Each call has only one.
    const ownIds = new Set<string | undefined>(callIds.length > 0 ? callIds : this.decidedIds);
    for (const callId of this.#addedResultIds) ownIds.delete(callId);
    return [
      ...messages.filter((_, offset) => unread.has(offset)),
      ...laterMessages.filter((message) => !ownIds.delete(getResultId(decodeItem(message)))),
    ];
  }
}
