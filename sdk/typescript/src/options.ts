// The options of each method. JavaScript callers, and objects built at run time, bypass the compiler's checks.
import { InvalidArgumentError } from "./errors.js";
import type * as types from "./types.js";
import {
  createTypeError,
  getTypeName,
  isUint8Array,
  validateArray,
  validateCommitId,
  validateCursor,
  validateInteger,
  validateKey,
  validateMetadata,
  validateObject,
  validateString,
} from "./validation.js";

export const maxListLimit = 10_000;
/** Bounds a cursor that has a position for each partition. */
const maxPartitionCursorSize = 1 << 20;
const maxWaitMs = 60_000;
/** 10 years. */
const maxTtlMs = 3653 * 86_400_000;

type Validator = (name: string, value: unknown) => void;

/** Has a validator for every property of `Options`. */
export type Schema<Options> = Record<keyof Options, Validator>;

/** Refuses an unknown option or an invalid value. Only `undefined` selects an option's default. */
export function validateOptions(options: unknown, schema: Record<string, Validator>, parameterName = "options"): void {
  validateObject(parameterName, options);
  for (const name in options) {
    if (!Object.hasOwn(schema, name)) {
      throw new InvalidArgumentError(
        `${parameterName} has the unknown property ${JSON.stringify(name)}; expected ${Object.keys(schema).join(", ")}`,
      );
    }
    if (options[name] !== undefined) schema[name]?.(name, options[name]);
  }
}

/**
 * Returns a shallow copy with inherited properties, so that the caller can change `options` while its call is pending.
 * A value that is not an object is returned as it is, for `validateOptions` to refuse.
 */
export function copyOptions<Options>(options: Options, schema: Schema<Options>): Options {
  if (getTypeName(options) !== "object") return options;
  const copy = {} as Options;
  for (const name in options) copy[name] = options[name];
  // The getters of a class are not enumerable.
  for (const name in schema) if (options[name] !== undefined) copy[name] = options[name];
  return copy;
}

const validatePositive: Validator = (name, value) => validateInteger(name, value, 1);

/** The options that the adapters with a cache share. */
export const adapterSchema = { prefix: validateKey, cacheSize: validatePositive };

export function validateBoolean(name: string, value: unknown): void {
  if (typeof value !== "boolean") throw createTypeError(name, value, "a boolean");
}

export function validateFunction(name: string, value: unknown): void {
  if (typeof value !== "function") throw createTypeError(name, value, "a function");
}

/** Reports whether the endpoints select HTTP instead of the framed protocol. */
export function hasUrls(endpoints: readonly string[]): boolean {
  return /^https?:\/\//.test(endpoints[0] ?? "");
}

function validateEndpoints(name: string, value: unknown): void {
  const expected = 'a nonempty array of "host:port", or of URLs';
  if (!Array.isArray(value)) throw createTypeError(name, value, expected);
  if (value.length === 0) throw new InvalidArgumentError(`${name} is empty; expected ${expected}`);
  for (const [index, endpoint] of (value as unknown[]).entries()) {
    validateString(`${name}[${index}]`, endpoint);
    const isUrl = hasUrls(value as string[]);
    if (isUrl ? /^https?:\/\/[^\s?#@]+$/.test(endpoint) && URL.canParse(endpoint) : /^[^\s/,]+:\d+$/.test(endpoint)) {
      continue;
    }
    // The part before an at sign is a password.
    const quoted = JSON.stringify(endpoint.replace(/[^/]*@/, "...@"));
    const expectedForm = isUrl ? "an http or https URL without credentials or a query" : '"host:port"';
    throw new InvalidArgumentError(`${name}[${index}] is ${quoted}; expected ${expectedForm}`);
  }
}

export function validateClientOptions(options: types.ClientOptions): void {
  validateOptions(options, clientSchema);
  validateEndpoints("endpoints", options.endpoints);
  if (hasUrls(options.endpoints) && options.tls) {
    throw new InvalidArgumentError(
      "tls is set, and endpoints has URLs; use https, and the option fetch for a private CA",
    );
  }
  if (!hasUrls(options.endpoints) && options.fetch) {
    throw new InvalidArgumentError('fetch is set, and endpoints has "host:port"; expected URLs');
  }
}

const tlsSchema: Schema<NonNullable<types.ClientOptions["tls"]>> = {
  ca(name, value) {
    if (typeof value !== "string" && !isUint8Array(value)) {
      throw createTypeError(`tls.${name}`, value, "a string or a Uint8Array");
    }
    if (!Buffer.from(value).includes("-----BEGIN ")) {
      throw new InvalidArgumentError(`tls.${name} has no PEM block; expected the contents of a certificate file`);
    }
  },
};

export const clientSchema: Schema<types.ClientOptions> = {
  endpoints: validateEndpoints,
  token: validateString,
  tls: (name, value) => validateOptions(value, tlsSchema, name),
  fetch: validateFunction,
  timeoutMs: validatePositive,
  connectTimeoutMs: validatePositive,
  maxInFlightCount: validatePositive,
  maxInFlightBytes: validatePositive,
  failOnBufferFull: validateBoolean,
};

export const requestSchema: Schema<types.RequestOptions> = {
  timeoutMs: validatePositive,
  signal(name, value) {
    const isSignal = typeof (value as Partial<AbortSignal> | null)?.aborted === "boolean";
    if (!isSignal) throw createTypeError(name, value, "an AbortSignal");
  },
};

export const writeSchema: Schema<types.WriteOptions> = {
  commitId: validateCommitId,
  expectedVersion: validateInteger,
  writerEpoch: validatePositive,
  ...requestSchema,
};

export const writerCommitSchema: Schema<types.WriterCommitOptions> = {
  truncateFrom: validateInteger,
  trimBefore: validateInteger,
  metadata: validateMetadata,
  ttlMs: (name, value) => validateInteger(name, value, 0, maxTtlMs),
  expectedVersion: validateInteger,
  ...requestSchema,
};

export const commitSchema: Schema<types.CommitOptions> = {
  ...writerCommitSchema,
  ...writeSchema,
  acquireWriter: validateBoolean,
  sequence: validatePositive,
  close: validateBoolean,
};

export const writerSchema: Schema<types.WriterOptions> = {
  messages: validateArray,
  ...writerCommitSchema,
  ...writeSchema,
  maxInFlightCount: validatePositive,
  maxBufferedBytes: validatePositive,
};

export const rangeSchema: Schema<types.RangeOptions> = {
  fromIndex: validateInteger,
  lastCount: validateInteger,
  limit: validateInteger,
  withCommitTimes: validateBoolean,
  ...requestSchema,
};

export const readSchema: Schema<types.ReadOptions> = {
  afterVersion: validateInteger,
  waitMs: (name, value) => validateInteger(name, value, 0, maxWaitMs),
  ...rangeSchema,
};

export const watchSchema: Schema<types.WatchOptions> = {
  cursor: validateString,
  rewriteVersion: validateInteger,
  withMetadata: validateBoolean,
  withTruncations: validateBoolean,
  ...rangeSchema,
};

export const watchPrefixSchema: Schema<types.WatchPrefixOptions> = {
  cursor: (name, value) => validateKey(name, value, maxPartitionCursorSize),
  skipExisting: validateBoolean,
  ...requestSchema,
};

export const deletePrefixSchema: Schema<types.DeletePrefixOptions> = {
  dryRun: validateBoolean,
  cursor: (name, value) => validateKey(name, value, maxPartitionCursorSize),
  ...requestSchema,
};

export const listSchema: Schema<types.ListOptions> = {
  prefix: validateKey,
  order(name, value) {
    validateString(name, value);
    if (value !== "id" && value !== "recent") {
      throw new InvalidArgumentError(`${name} is ${JSON.stringify(value)}; expected "id" or "recent"`);
    }
  },
  cursor: validateCursor,
  limit: (name, value) => validateInteger(name, value, 1, maxListLimit),
  ...requestSchema,
};
