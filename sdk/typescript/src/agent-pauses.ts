// A run of the OpenAI Agents SDK that pauses for a tool approval can resume in another process, and does not read its
// input again. So the write that pauses it has a control message, which identifies the items that it has read.
import { createHash } from "node:crypto";
import type { AgentInputItem, RunContext } from "@openai/agents";
import { combineComparisons, CompactionSource, type Comparison } from "./agent-compaction.js";
import { decodeControl, encodeControl, type History, isControl } from "./agent-history.js";
import { decodeItem } from "./agent-items.js";
import type { PauseReference } from "./agent-pause-references.js";
import { findPendingIds, getCallId, getResultId } from "./agent-tool-calls.js";
import type { Message } from "./types.js";

/** Older SDKs accept a control message of the kind "transaction" with any ID. */
const pauseOperationId = "qcommit/pause";

interface Pause {
  pauseId: string;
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

/** `messages` are all items of the session after the write. `unreadMessages` are elements of it. */
export function encodePause(pauseId: string, messages: Message[], unreadMessages: Message[]): string {
  const unread = new Set(unreadMessages);
  const pause: Pause = {
    pauseId,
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
    private readonly references: PauseReference[],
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
    const decidedReferences = this.#findReferences([...this.decidedIds]);
    const resumedReferences = this.#findReferences(this.#addedResultIds);
    if (decidedReferences.length === 0 || (this.#addedResultIds.length > 0 && resumedReferences.length === 0)) {
      return this.#compareWithoutPause();
    }
    // A shared RunContext can have the references and decisions of other runs too.
    const candidates = new Set([
      ...decidedReferences.slice(-1),
      ...decidedReferences.filter(({ pauseId, isAnswered }) => !isAnswered && !this.#findPause(pauseId)),
      ...resumedReferences,
      ...this.#findReferences(this.findUnansweredIds()),
    ]);
    const comparisons = [...candidates].map((reference) => this.#comparePause(reference));
    return combineComparisons(this.history, comparisons);
  }

  #findReferences(callIds: (string | undefined)[]): PauseReference[] {
    return this.references.filter((reference) => reference.callIds.some((callId) => callIds.includes(callId)));
  }

  #findPause(pauseId: string): Pause | undefined {
    return this.#pauses.find((pause) => pause.pauseId === pauseId);
  }

  #compareWithoutPause(): Comparison {
    // The runner stores a call before its result, so one that was not summarized has been removed.
    const mayHaveCall = this.#items.some((item) => item?.type === "compaction" || this.decidedIds.has(getCallId(item)));
    return mayHaveCall || this.#addedResultIds.length === 0 ? "unknown" : undefined;
  }

  #comparePause({ pauseId, callIds }: PauseReference): Comparison {
    const pause = this.#findPause(pauseId);
    if (!pause) return this.#compareWithoutPause();
    const { itemCount, digest, unreadOffsets } = pause;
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
    const ownIds = new Set<string | undefined>(callIds);
    for (const callId of this.#addedResultIds) ownIds.delete(callId);
    return [
      ...messages.filter((_, offset) => unread.has(offset)),
      ...laterMessages.filter((message) => !ownIds.delete(getResultId(decodeItem(message)))),
    ];
  }
}
