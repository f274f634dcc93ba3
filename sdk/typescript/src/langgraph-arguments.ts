// Parses and validates the arguments of the LangGraph checkpointer.
import type { RunnableConfig } from "@langchain/core/runnables";
import { type CheckpointListOptions, getCheckpointId } from "@langchain/langgraph-checkpoint";
import { InvalidArgumentError } from "./errors.js";
import { adapterSchema, validateBoolean, type Schema } from "./options.js";
import {
  createTypeError,
  validateArray,
  validateLimit,
  validateObject,
  validateString,
  validateText,
} from "./validation.js";

interface ConfigFields {
  threadId?: string;
  namespace?: string;
  checkpointId?: string;
}

export const saverSchema = {
  ...adapterSchema,
  ownsUnmarkedThreads: validateBoolean,
  serde(name: string, value: unknown): void {
    validateObject(name, value);
    for (const method of ["dumpsTyped", "loadsTyped"]) {
      if (typeof value[method] !== "function") throw createTypeError(`${name}.${method}`, value[method], "a function");
    }
  },
};

export const listSchema: Schema<CheckpointListOptions> = {
  limit: validateLimit,
  before: (name, value) => parseConfig(value as RunnableConfig, name),
  filter: validateObject,
};

export const pruneSchema = {
  strategy(name: string, value: unknown): void {
    validateString(name, value);
    if (value === "keep_latest" || value === "delete") return;
    throw new InvalidArgumentError(`${name} is ${JSON.stringify(value)}; expected "keep_latest" or "delete"`);
  },
};

export function validateThreadId(name: string, value: unknown): asserts value is string {
  validateText(name, value);
  if (value === "") throw new InvalidArgumentError(`${name} is empty; expected at least one character`);
}

export function parseConfig(config: RunnableConfig, name = "config"): ConfigFields {
  validateObject(name, config);
  const fields: unknown = config.configurable ?? {};
  validateObject(`${name}.configurable`, fields);
  const threadId = fields.thread_id;
  const namespace = fields.checkpoint_ns ?? undefined;
  const checkpointId = getCheckpointId(config);
  if (threadId !== undefined) validateThreadId(`${name}.configurable.thread_id`, threadId);
  if (namespace !== undefined) validateString(`${name}.configurable.checkpoint_ns`, namespace);
  validateString(`${name}.configurable.checkpoint_id`, checkpointId);
  return { threadId, namespace, checkpointId: checkpointId || undefined };
}

export function createConfig(threadId: string, namespace: string, checkpointId: string): RunnableConfig {
  return { configurable: { thread_id: threadId, checkpoint_ns: namespace, checkpoint_id: checkpointId } };
}

export function requireField(name: string, value: string | undefined): string {
  if (value === undefined) throw new InvalidArgumentError(`config.configurable.${name} is missing`);
  return value;
}

export function validateCheckpoint(checkpoint: unknown, metadata: unknown, newVersions: unknown): void {
  validateObject("checkpoint", checkpoint);
  validateString("checkpoint.id", checkpoint.id);
  validateObject("checkpoint.channel_values", checkpoint.channel_values);
  validateObject("checkpoint.channel_versions", checkpoint.channel_versions);
  const { qcommit_follows: follows = [] } = checkpoint as { qcommit_follows?: unknown[] };
  validateArray("checkpoint.qcommit_follows", follows);
  for (const [index, id] of follows.entries()) validateString(`checkpoint.qcommit_follows[${index}]`, id);
  validateObject("metadata", metadata);
  validateObject("newVersions", newVersions);
}

export function validateWrites(writes: readonly (readonly unknown[])[]): void {
  validateArray("writes", writes);
  for (const [index, write] of writes.entries()) {
    validateArray(`writes[${index}]`, write);
    validateString(`writes[${index}][0]`, write[0]);
  }
}
