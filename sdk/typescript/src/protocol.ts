// The parts of sessions.proto that the SDK uses.
// A hash or a cluster's ID is a bigint, and every other integer is a number.
import type * as types from "./types.js";

export enum ErrorCode {
  ERROR_CODE_UNSPECIFIED = 0,
  ERROR_CODE_INVALID_ARGUMENT = 1,
  ERROR_CODE_TOO_LARGE = 2,
  ERROR_CODE_UNAUTHENTICATED = 3,
  ERROR_CODE_PERMISSION_DENIED = 4,
  ERROR_CODE_NOT_FOUND = 5,
  ERROR_CODE_VERSION_CONFLICT = 6,
  ERROR_CODE_COMMIT_ID_REUSED = 7,
  ERROR_CODE_BUFFER_FULL = 8,
  ERROR_CODE_UNAVAILABLE = 9,
  ERROR_CODE_STORE_UNAVAILABLE = 10,
  ERROR_CODE_OUTCOME_UNKNOWN = 11,
  ERROR_CODE_NOT_LEADER = 12,
  ERROR_CODE_DATA_LOSS = 13,
  ERROR_CODE_OUT_OF_ORDER = 14,
  ERROR_CODE_WRITER_FENCED = 15,
  ERROR_CODE_SESSION_CLOSED = 16,
  ERROR_CODE_SEQUENCE_GAP = 17,
}

export interface DeleteRequest {
  sessionId: string;
  /** Empty with a sequence. */
  commitId: string;
  expectedVersion?: number;
  writerEpoch?: number;
}

export interface CommitRequest extends DeleteRequest {
  messages: types.Message[];
  /** The size of each message in bytes. */
  messageSizes: number[];
  truncateFrom?: number;
  trimBefore?: number;
  metadata?: types.Message;
  acquireWriter?: boolean;
  sequence?: number;
  close?: boolean;
  ttlMs?: number;
  ownsEpoch?: boolean;
}

export interface ReadRequest extends Omit<types.ReadOptions, keyof types.RequestOptions> {
  sessionId: string;
  sizeLimit?: number;
  pushCredit?: number;
  withMetadata?: boolean;
  withTruncations?: boolean;
  knownVersion?: number;
}

export interface WatchPrefixRequest {
  prefix: string;
  cursor: string;
  skipExisting: boolean;
  pushCredit: number;
}

export interface ListPartitionRequest {
  firstHash: bigint;
  prefix: string;
  afterSessionId: string;
  limit: number;
  acceptsShortPage: boolean;
  isRecent?: boolean;
}

export interface ListRequest {
  prefix: string;
  cursor: string;
  limit: number;
  isRecent: boolean;
}

export interface DeletePrefixRequest {
  prefix: string;
  cursor: string;
  dryRun: boolean;
}

export interface DeletePrefixResponse extends types.DeletePrefixResult {
  cursor: string;
}

/** Has exactly one property. */
export interface Operation {
  commit?: CommitRequest;
  delete?: DeleteRequest;
  deletePrefix?: DeletePrefixRequest;
  read?: ReadRequest;
  stat?: { sessionId: string };
  listPartition?: ListPartitionRequest;
  flushPartition?: { firstHash: bigint };
  watchPrefix?: WatchPrefixRequest;
  /** Over HTTP, these replace the two operations on a partition. */
  list?: ListRequest;
  flush?: { sessionId: string };
}

export interface Request {
  readonly id: number;
  readonly operation: Operation;
  readonly precedingCommitIds: readonly string[];
  readonly timeoutMs?: number;
  readonly age?: WriteAge;
}

export interface WriteAge {
  callMs: number;
  connectionMs: number;
}

export interface SessionSummary extends types.SessionSummary {
  sortPrefix: string;
}

export interface ListPartitionResponse {
  sessions: SessionSummary[];
  hasMore: boolean;
  lastHash: bigint;
  lastScannedId?: string;
  nextVersion: number;
}

/** The result of each operation. */
export interface Results {
  commit: types.CommitResult;
  delete: { deleted: boolean };
  deletePrefix: DeletePrefixResponse;
  read: types.Page;
  stat: types.SessionStatus;
  listPartition: ListPartitionResponse;
  flushPartition: { lastHash: bigint };
  watchPrefix: types.ChangePage;
  list: types.SessionList;
  flush: object;
}

export type HttpOperationName = Exclude<keyof Operation, "listPartition" | "flushPartition" | "watchPrefix">;

export interface Response extends Partial<Results> {
  id: number;
  error?: Error;
  withholdsCredit?: boolean;
  isSubscribed?: boolean;
}

export interface Push {
  ids: number[];
  name: "read" | "watchPrefix";
  /** The encoded page. */
  body: Buffer;
}

export interface ResponseBatch {
  pushes?: Push[];
  endedIds?: number[];
  responses: Response[];
  error?: Error;
  routes?: Routes;
  announcedRoutes?: Route[];
}

export interface Error {
  code: ErrorCode;
  message: string;
  retryAfterMs: number;
  currentVersion: number;
  route?: Route;
  isExpired: boolean;
  expectedSequence: number;
  isFenced: boolean;
}

export interface WatchedRoute {
  firstHash: bigint;
  lastHash: bigint;
  addresses: readonly string[];
}

export interface Route extends WatchedRoute {
  leaderAddress: string;
  isSenderLeading: boolean;
  fallbackAddresses: string[];
}

export interface WatchedRoutes {
  routes: readonly WatchedRoute[];
  hasGateways: boolean;
}

export interface Routes extends WatchedRoutes {
  routes: Route[];
  clusterId: bigint;
  originId: bigint;
}
