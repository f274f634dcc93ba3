// Finds the delta channels that cannot be rebuilt, because the ancestors with their earlier writes have been pruned.
import type { Checkpoint, CheckpointMetadata } from "@langchain/langgraph-checkpoint";
import type { StoredValue } from "./langgraph-chunks.js";
import type { CheckpointRecord, ThreadLog } from "./langgraph-log.js";

interface LogReader {
  log: ThreadLog;
  loadValue<Value>(value: StoredValue): Promise<Value>;
}

/** Returns the channels that LangGraph rebuilds from the ancestors of a checkpoint. */
export function getDeltaChannels(metadata: CheckpointMetadata): string[] {
  return Object.keys(metadata.counters_since_delta_snapshot ?? {});
}

/** Returns the channels that were written before `checkpoint`. */
export function getWrittenChannels(checkpoint: Checkpoint, metadata: CheckpointMetadata): string[] {
  const counters = Object.entries(metadata.counters_since_delta_snapshot ?? {});
  const updatedChannels = counters.filter(([, [updateCount]]) => updateCount > 0).map(([channel]) => channel);
  return [...new Set([...Object.keys(checkpoint.channel_versions), ...updatedChannels])];
}

/** Returns the written channels for which `record` has no value. A delta channel among them needs the parent. */
export async function findUnresolvedChannels(reader: LogReader, record: CheckpointRecord): Promise<string[]> {
  const checkpoint = await reader.loadValue<Checkpoint>(record.checkpoint);
  const resolved = new Set(reader.log.getValues(record, checkpoint.channel_versions).map(({ channel }) => channel));
  return getWrittenChannels(checkpoint, await reader.loadValue(record.metadata)).filter((name) => !resolved.has(name));
}

/** Returns one of `channels` whose history at `record` leads to a missing ancestor, if there is one. */
export async function findTruncatedChannel(
  reader: LogReader,
  record: CheckpointRecord,
  channels: string[],
): Promise<string | undefined> {
  if (channels.length === 0) return undefined;
  const { truncatedChannels } = reader.log;
  let truncated: string[] | undefined;
  // The iteration visits the added elements, and ends at a cycle.
  const chain = new Set([record]);
  for (const entry of chain) {
    truncated = truncatedChannels.get(entry);
    const parent = reader.log.getParent(entry);
    if (truncated) chain.delete(entry);
    else if (parent) chain.add(parent);
    else if (entry.parentId === undefined) truncated = [];
  }
  for (const entry of [...chain].reverse()) {
    const unresolved = truncated?.length === 0 ? [] : await findUnresolvedChannels(reader, entry);
    truncated = truncated?.filter((channel) => unresolved.includes(channel)) ?? unresolved;
    truncatedChannels.set(entry, truncated);
  }
  return truncated?.find((channel) => channels.includes(channel));
}
