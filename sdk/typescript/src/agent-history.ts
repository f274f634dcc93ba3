// The stored history of the OpenAI Agents SDK. An item is a JSON object, and a control message is a JSON array.
//
// A write that exceeds one commit is stored in parts, and takes effect with a last message that names them. Other
// writers can append between the parts of an unconditional append, so that they cannot starve it. The parts of a
// replacement are consecutive, because its trim would leave the items between them stored but invisible.
import { randomUUID } from "node:crypto";
import { finishWrite } from "./applied-write.js";
import { fitsInCommit } from "./commit-limits.js";
import { retryOnConflict } from "./concurrency.js";
import { HistoryChangedError, NotFoundError, OutcomeUnknownError } from "./errors.js";
import type { Message, Page } from "./types.js";
import type { WriterFence } from "./writer-fence.js";

const formatVersion = 1;
const controlPrefix = Buffer.from('["qcommit",');
/** The ID of the transaction message that `markOrigin` adds. */
const originId = "qcommit.origin";
const partSize = 3 << 20;
const sizeFieldLength = 4;

type Control =
  | [kind: "part", writeId: string, base64: string]
  | [kind: "append" | "replace", writeId: string, partCount: number]
  | [kind: "transaction", operationId: string, digest: string];

/** A page in which the messages of each complete write stand for its parts. */
export interface History extends Page {
  /** For each of `messages`, its index in the session, or that of the message that completed its write. */
  indexes: number[];
  /** The number of last `messages` that are also the last messages of the session, and so can be truncated. */
  plainCount: number;
  /** A write is omitted, because some of its parts precede the page or were removed before its last message. */
  hasMissingParts: boolean;
  /** Whether each write in parts has taken effect, by its ID. */
  writeOutcomes: Map<string, boolean>;
}

/** The version and the index range of a session. */
export type Position = Pick<Page, "version" | "firstIndex" | "nextIndex">;

interface WriteMode {
  kind: "append" | "replace";
  expectedVersion?: number;
}

export function encodeControl(...control: Control): string {
  return JSON.stringify(["qcommit", formatVersion, ...control]);
}

export function isControl(message: Buffer): boolean {
  return message[0] === controlPrefix[0] && controlPrefix.equals(message.subarray(0, controlPrefix.length));
}

export function decodeControl(message: Buffer): Control | undefined {
  if (!isControl(message)) return undefined;
  const [, version, ...control] = JSON.parse(message.toString()) as [string, number, ...Control];
  if (version === formatVersion && ["part", "append", "replace", "transaction"].includes(control[0])) return control;
  throw new Error(`a control message has version ${version} and kind ${control[0]}; a newer SDK wrote it`);
}

/** Returns a version at which the conversation in `history` already existed, if a run has rewritten it since. */
export function findOriginVersion({ messages }: History): number | undefined {
  const control = messages.map(decodeControl).find((entry) => entry?.[1] === originId);
  return control && Number(control[2]);
}

/**
 * Returns the messages that a run adds when it rewrites `history`. A rewrite changes `rewriteVersion` as a recreation
 * does, and they tell concurrent runs that the conversation continues. `clearSession` and `replaceItems` remove them.
 */
export function markOrigin(history: History): string[] {
  return history.version === 0 || findOriginVersion(history) !== undefined ? [] : [encodeOrigin(history)];
}

export function encodeOrigin(history: History): string {
  const version = findOriginVersion(history) ?? Math.min(history.rewriteVersion, history.version);
  return encodeControl("transaction", originId, String(version));
}

function assembleHistory(page: Page): History {
  const history: History = {
    ...page,
    messages: [],
    indexes: [],
    plainCount: 0,
    hasMissingParts: false,
    writeOutcomes: new Map(),
  };
  const partsByWriteId = new Map<string, Buffer[]>();
  const addMessage = (message: Buffer, offset: number) => {
    history.messages.push(message);
    history.indexes.push(page.firstIndex + offset);
  };
  for (const [offset, message] of page.messages.entries()) {
    const control = decodeControl(message);
    if (!control || control[0] === "transaction") {
      addMessage(message, offset);
      history.plainCount++;
      continue;
    }
    history.plainCount = 0;
    const [kind, writeId, content] = control;
    const parts = partsByWriteId.get(writeId) ?? [];
    if (kind === "replace") {
      Object.assign(history, { messages: [], indexes: [] });
      // The replacement may have trimmed the parts of an earlier write after that took effect.
      for (const earlierId of history.writeOutcomes.keys()) history.writeOutcomes.set(earlierId, true);
    }
    if (kind === "part") {
      partsByWriteId.set(writeId, [...parts, Buffer.from(content, "base64")]);
      continue;
    }
    history.writeOutcomes.set(writeId, parts.length === content);
    if (parts.length < content) history.hasMissingParts = true;
    else for (const assembled of splitMessages(Buffer.concat(parts))) addMessage(assembled, offset);
  }
  return history;
}

function joinMessages(messages: Message[]): Buffer {
  const fields = messages.flatMap((message) => {
    const sizeField = Buffer.alloc(sizeFieldLength);
    sizeField.writeUInt32LE(Buffer.byteLength(message));
    return [sizeField, typeof message === "string" ? Buffer.from(message) : message];
  });
  return Buffer.concat(fields);
}

function splitMessages(content: Buffer): Buffer[] {
  const messages: Buffer[] = [];
  for (let end = 0; end < content.length;) {
    const start = end + sizeFieldLength;
    end = start + content.readUInt32LE(end);
    messages.push(content.subarray(start, end));
  }
  return messages;
}

/** Reads and writes the messages of one session. Each write is atomic, whatever its size. */
export class HistoryStore {
  constructor(
    private readonly fence: WriterFence,
    private readonly sessionId: string,
  ) {}

  async readHistory(lastCount?: number): Promise<History> {
    return assembleHistory(await retryOnConflict(() => this.fence.client.readAll(this.sessionId, { lastCount })));
  }

  /** Returns the fields of the session's position that the write has changed. */
  async writeMessages(messages: Message[], mode: WriteMode): Promise<Partial<Position>> {
    const { kind, expectedVersion } = mode;
    if (fitsInCommit(messages)) {
      const options = { expectedVersion, truncateFrom: kind === "replace" ? 0 : undefined };
      const { version, firstIndex, nextIndex } = await this.fence.commit(this.sessionId, messages, options);
      return kind === "replace" ? { version, firstIndex, nextIndex } : { version, nextIndex };
    }
    const content = joinMessages(messages);
    const writeParts = () => this.#writeParts(content, mode);
    return expectedVersion === undefined ? retryOnConflict(writeParts) : writeParts();
  }

  /**
   * Replaces `history.messages` with `messages` by a compare-and-swap, from the first changed message on. `history`
   * must be that of the whole session, unless the change only removes its last `plainCount` messages or fewer.
   */
  async updateHistory(history: History, messages: Message[]): Promise<Partial<Position>> {
    const changedIndex = history.messages.findIndex((message, index) => message !== messages[index]);
    const keptCount = changedIndex < 0 ? history.messages.length : changedIndex;
    const removedCount = history.messages.length - keptCount;
    const suffix = messages.slice(keptCount);
    const expectedVersion = history.version;
    if (removedCount === 0) {
      return suffix.length > 0 ? this.writeMessages(suffix, { kind: "append", expectedVersion }) : {};
    }
    if (removedCount > history.plainCount || !fitsInCommit(suffix)) {
      return this.writeMessages(messages, { kind: "replace", expectedVersion });
    }
    const truncateFrom = history.nextIndex - removedCount;
    const { version, nextIndex } = await this.fence.commit(this.sessionId, suffix, { expectedVersion, truncateFrom });
    return { version, nextIndex };
  }

  async #writeParts(content: Buffer, { kind, expectedVersion }: WriteMode): Promise<Partial<Position>> {
    const writeId = randomUUID();
    const isConditional = expectedVersion !== undefined || kind === "replace";
    const commitMessage = (message: string, version: number, trimBefore?: number) =>
      this.fence.commit(this.sessionId, [message], {
        expectedVersion: isConditional ? version : undefined,
        trimBefore,
      });
    const encodePart = (index: number) =>
      encodeControl("part", writeId, content.toString("base64", index * partSize, (index + 1) * partSize));
    const partCount = Math.ceil(content.length / partSize);
    const initialPage = await this.fence.client.readAll(this.sessionId, { lastCount: 0 });
    const firstPart = await commitMessage(encodePart(0), expectedVersion ?? initialPage.version);
    const { firstIndex } = firstPart;
    let lastPart = firstPart;
    for (let index = 1; index < partCount; index++) lastPart = await commitMessage(encodePart(index), lastPart.version);
    const lastMessage = encodeControl(kind, writeId, partCount);
    const trimBefore = kind === "replace" ? firstIndex : undefined;
    const { version, nextIndex } = await commitMessage(lastMessage, lastPart.version, trimBefore);
    if (kind === "replace") return { version, firstIndex, nextIndex };

    // An append without all its parts has no effect, so the check can follow it and no other writer can starve it.
    const rewriteVersion = initialPage.version === 0 ? firstPart.version : initialPage.rewriteVersion;
    const isApplied = async () => (await this.#isIntact(firstIndex, rewriteVersion)) || this.#readWriteOutcome(writeId);
    if (isConditional || (await finishWrite(this.sessionId, isApplied))) return { version, nextIndex };
    throw new HistoryChangedError(`session ${JSON.stringify(this.sessionId)} was truncated during a write in parts`);
  }

  async #readWriteOutcome(writeId: string): Promise<boolean> {
    const isApplied = (await this.readHistory()).writeOutcomes.get(writeId);
    if (isApplied !== undefined) return isApplied;
    const message = `session ${JSON.stringify(this.sessionId)} was truncated before a write in parts was confirmed`;
    throw new OutcomeUnknownError(message, "");
  }

  /** Returns false if a message from `fromIndex` on may have been removed. */
  async #isIntact(fromIndex: number, expectedRewriteVersion: number): Promise<boolean> {
    try {
      const { firstIndex } = await this.fence.client.stat(this.sessionId);
      const { rewriteVersion } = await this.fence.client.read(this.sessionId, { lastCount: 0 });
      return rewriteVersion === expectedRewriteVersion && firstIndex <= fromIndex;
    } catch (error) {
      if (error instanceof NotFoundError) return false;
      throw error;
    }
  }
}
