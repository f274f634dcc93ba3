// The stored history of the OpenAI Agents SDK. An item is a JSON object, and a control message is a JSON array.
//
// A write that exceeds one commit is stored in parts, and takes effect with a last message that names them. Other
// writers can append between the parts, so that an ordinary append needs no read and no compare-and-swap.
import { randomUUID } from "node:crypto";
import { finishWrite } from "./applied-write.js";
import type { QcommitClient } from "./client.js";
import { fitsInCommit } from "./commit-limits.js";
import { retryOnConflict } from "./concurrency.js";
import { HistoryChangedError, NotFoundError, OutcomeUnknownError } from "./errors.js";
import type { Message, Page } from "./types.js";

const formatVersion = 1;
const controlPrefix = Buffer.from('["qcommit",');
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
    private readonly client: QcommitClient,
    private readonly sessionId: string,
  ) {}

  async readHistory(lastCount?: number): Promise<History> {
    return assembleHistory(await retryOnConflict(() => this.client.readAll(this.sessionId, { lastCount })));
  }

  async writeMessages(messages: Message[], mode: WriteMode): Promise<void> {
    const { kind, expectedVersion } = mode;
    if (fitsInCommit(messages)) {
      const truncateFrom = kind === "replace" ? 0 : undefined;
      await this.client.commit(this.sessionId, messages, { expectedVersion, truncateFrom });
      return;
    }
    const content = joinMessages(messages);
    if (expectedVersion === undefined) await retryOnConflict(() => this.#writeParts(content, mode));
    else await this.#writeParts(content, mode);
  }

  /**
   * Replaces `history.messages` with `messages` by a compare-and-swap, from the first changed message on. `history`
   * must be that of the whole session, unless the change only removes its last `plainCount` messages or fewer.
   */
  async updateHistory(history: History, messages: Message[]): Promise<void> {
    const changedIndex = history.messages.findIndex((message, index) => message !== messages[index]);
    const keptCount = changedIndex < 0 ? history.messages.length : changedIndex;
    const removedCount = history.messages.length - keptCount;
    const suffix = messages.slice(keptCount);
    const expectedVersion = history.version;
    if (removedCount === 0) {
      if (suffix.length > 0) await this.writeMessages(suffix, { kind: "append", expectedVersion });
    } else if (removedCount <= history.plainCount && fitsInCommit(suffix)) {
      const truncateFrom = history.nextIndex - removedCount;
      await this.client.commit(this.sessionId, suffix, { expectedVersion, truncateFrom });
    } else {
      await this.writeMessages(messages, { kind: "replace", expectedVersion });
    }
  }

  async #writeParts(content: Buffer, { kind, expectedVersion }: WriteMode): Promise<void> {
    const writeId = randomUUID();
    const isConditional = expectedVersion !== undefined;
    const commitPart = (index: number, version: number | undefined) => {
      const part = encodeControl("part", writeId, content.toString("base64", index * partSize, (index + 1) * partSize));
      return this.client.commit(this.sessionId, [part], { expectedVersion: isConditional ? version : undefined });
    };
    const partCount = Math.ceil(content.length / partSize);
    const initialPage = await this.client.readAll(this.sessionId, { lastCount: 0 });
    const firstPart = await commitPart(0, expectedVersion);
    const rewriteVersion = initialPage.version === 0 ? firstPart.version : initialPage.rewriteVersion;
    let lastPart = firstPart;
    for (let index = 1; index < partCount; index++) lastPart = await commitPart(index, lastPart.version);

    const completeWrite = (version?: number) =>
      this.client.commit(this.sessionId, [encodeControl(kind, writeId, partCount)], {
        expectedVersion: version,
        trimBefore: kind === "replace" ? firstPart.firstIndex : undefined,
      });
    const getVersionIfIntact = () => this.#getVersionIfIntact(firstPart.firstIndex, rewriteVersion);
    let isApplied = true;
    if (isConditional) {
      await completeWrite(lastPart.version);
    } else if (kind === "append") {
      // An append without all its parts has no effect, so the check can follow it and no other writer can starve it.
      await completeWrite();
      isApplied = await finishWrite(
        this.sessionId,
        async () => (await getVersionIfIntact()) !== undefined || this.#readWriteOutcome(writeId),
      );
    } else {
      isApplied = await retryOnConflict(async () => {
        const version = await getVersionIfIntact();
        if (version !== undefined) await completeWrite(version);
        return version !== undefined;
      });
    }
    if (isApplied) return;
    throw new HistoryChangedError(`session ${JSON.stringify(this.sessionId)} was truncated during a write in parts`);
  }

  async #readWriteOutcome(writeId: string): Promise<boolean> {
    const isApplied = (await this.readHistory()).writeOutcomes.get(writeId);
    if (isApplied !== undefined) return isApplied;
    const message = `session ${JSON.stringify(this.sessionId)} was truncated before a write in parts was confirmed`;
    throw new OutcomeUnknownError(message, "");
  }

  /** Returns the session's version, or undefined if a message from `fromIndex` on may have been removed. */
  async #getVersionIfIntact(fromIndex: number, expectedRewriteVersion: number): Promise<number | undefined> {
    try {
      const { version, firstIndex } = await this.client.stat(this.sessionId);
      const { rewriteVersion } = await this.client.read(this.sessionId, { lastCount: 0 });
      return rewriteVersion === expectedRewriteVersion && firstIndex <= fromIndex ? version : undefined;
    } catch (error) {
      if (error instanceof NotFoundError) return undefined;
      throw error;
    }
  }
}
