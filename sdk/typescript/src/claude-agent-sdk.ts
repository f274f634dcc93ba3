import { unescape } from "node:querystring";
import type { SessionKey, SessionStore, SessionStoreEntry, SessionSummaryEntry } from "@anthropic-ai/claude-agent-sdk";
import { SessionCache } from "./cached-session.js";
import { parseEntry, TranscriptSession } from "./claude-transcripts.js";
import type { QcommitClient } from "./client.js";
import { InvalidArgumentError } from "./errors.js";
import { refuseCustomJson } from "./json-values.js";
import { adapterSchema, validateOptions } from "./options.js";
import {
  createTypeError,
  getTypeName,
  validateArray,
  validateClient,
  validateObject,
  validateString,
  validateText,
} from "./validation.js";
import { WriterFence } from "./writer-fence.js";

/** The number of summaries that a listing reads concurrently. */
const listPageSize = 256;
const keySchema = { projectKey: validateText, sessionId: validateText, subpath: validateString };

/** The options of {@link QcommitSessionStore}. */
export interface QcommitSessionStoreOptions {
  /** The prefix of the session IDs. Default "claude/". */
  prefix?: string;
  /** The stored bytes of the recently used sessions that stay in memory. Default 64 MiB. */
  cacheSize?: number;
}

/**
 * A `SessionStore` for the Claude Agent SDK. A session and its subagent transcripts are one qcommit session, so each
 * operation is atomic against other workers and crashes.
 */
export class QcommitSessionStore implements SessionStore {
  readonly #fence: WriterFence;
  readonly #prefix: string;
  readonly #sessions: SessionCache<TranscriptSession>;
  readonly #backlogUsage = { length: 0 };

  constructor(client: QcommitClient, options: QcommitSessionStoreOptions = {}) {
    validateClient(client);
    validateOptions(options, adapterSchema);
    this.#fence = new WriterFence(client);
    this.#prefix = options.prefix ?? "claude/";
    this.#sessions = new SessionCache((sessionId) => this.#createSession(sessionId), options.cacheSize);
  }

  /**
   * Makes this store the writer of a session and its subagent transcripts, and returns the epoch. Once another writer
   * has been acquired, its changes of the session fail with `WriterFencedError`. A store acquires a session only once.
   */
  async acquireWriter(key: Omit<SessionKey, "subpath">): Promise<number> {
    return this.#sessions.useSession(this.#getSessionId(key), (session) => session.acquireWriter());
  }

  /**
   * An entry whose `uuid` is already in the transcript replaces that entry at its index. In an outage it throws
   * `OutcomeUnknownError`, and repeats the append in the background until the client is closed.
   */
  async append(key: SessionKey, entries: SessionStoreEntry[]): Promise<void> {
    const sessionId = this.#getSessionId(key);
    validateArray("entries", entries);
    const lines = Array.from(entries, (entry, index) => encodeEntry(`entries[${index}]`, entry));
    if (lines.length === 0) return;
    await this.#sessions.useSession(sessionId, async (session) => {
      try {
        await session.appendEntries({ ...key }, lines);
      } catch (error) {
        // A session in use survives its eviction.
        void this.#sessions.useSession(sessionId, () => session.retryBacklog());
        throw error;
      }
    });
  }

  async load(key: SessionKey): Promise<SessionStoreEntry[] | null> {
    const { bySubpath } = await this.#sessions.useSession(this.#getSessionId(key), (session) =>
      session.readTranscripts(),
    );
    const transcript = bySubpath.get(key.subpath);
    return transcript ? Array.from(transcript.values(), parseEntry) : null;
  }

  async listSubkeys(key: Omit<SessionKey, "subpath">): Promise<string[]> {
    const { bySubpath } = await this.#sessions.useSession(this.#getSessionId(key), (session) =>
      session.readTranscripts(),
    );
    return [...bySubpath.keys()].filter((subpath) => subpath !== undefined);
  }

  async listSessions(projectKey: string): Promise<{ sessionId: string; mtime: number }[]> {
    return (await this.listSessionSummaries(projectKey)).map(({ sessionId, mtime }) => ({ sessionId, mtime }));
  }

  /** `mtime` is the time of the last change to any transcript of the session. */
  async listSessionSummaries(projectKey: string): Promise<SessionSummaryEntry[]> {
    const prefix = this.#getProjectPrefix("projectKey", projectKey);
    const summaries: SessionSummaryEntry[] = [];
    let cursor: string | undefined;
    do {
      const page = await this.#fence.client.list({ prefix, cursor, limit: listPageSize });
      const reads = page.sessions.map(async ({ sessionId, updateTime }) => {
        // A commit without records, such as that of a TTL or an acquisition, advances only updateTime.
        const { data, commitTime = updateTime } = await this.#createSession(sessionId).readSummary();
        return data ? [{ sessionId: unescape(sessionId.slice(prefix.length)), mtime: commitTime.getTime(), data }] : [];
      });
      summaries.push(...(await Promise.all(reads)).flat());
      cursor = page.cursor;
    } while (cursor !== undefined);
    return summaries;
  }

  /** Without a `subpath`, deletes the subagent transcripts too. */
  async delete(key: SessionKey): Promise<void> {
    await this.#sessions.useSession(this.#getSessionId(key), (session) =>
      key.subpath === undefined ? session.deleteSession() : session.deleteSubpath(key.subpath),
    );
  }

  #createSession(sessionId: string): TranscriptSession {
    return new TranscriptSession(this.#fence, sessionId, this.#backlogUsage);
  }

  #getProjectPrefix(name: string, projectKey: string): string {
    return `${this.#prefix}${escapeSegment(name, projectKey)}/`;
  }

  #getSessionId(key: SessionKey): string {
    validateOptions(key, keySchema, "key");
    if (key.subpath === "") throw new InvalidArgumentError("key.subpath is empty; omit it for the main transcript");
    return this.#getProjectPrefix("key.projectKey", key.projectKey) + escapeSegment("key.sessionId", key.sessionId);
  }
}

function escapeSegment(name: string, value: unknown): string {
  validateText(name, value);
  return value.replace(/[%/\p{Cc}]/gu, encodeURIComponent);
}

/** Accepts every result of `JSON.parse`, and refuses a value that `JSON.stringify` would alter. */
function encodeEntry(name: string, entry: unknown): string {
  validateObject(name, entry);
  return JSON.stringify(entry, function (this: Record<string, unknown>, property: string) {
    // The replacer's second argument is already the result of toJSON.
    const value = this[property];
    const isOmitted = value === undefined && !Array.isArray(this);
    const isJson =
      Number.isFinite(value) || ["null", "boolean", "string", "Array", "object"].includes(getTypeName(value));
    if (isJson && typeof value === "object") refuseCustomJson(`property ${JSON.stringify(property)} in ${name}`, value);
    if (isOmitted || isJson) return value;
    throw createTypeError(`property ${JSON.stringify(property)} in ${name}`, value, "a finite JSON value");
  });
}
