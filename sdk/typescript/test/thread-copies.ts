import type { BaseCheckpointSaver, CheckpointTuple } from "@langchain/langgraph-checkpoint";

export async function collectItems<Item>(iterable: AsyncIterable<Item>): Promise<Item[]> {
  const items: Item[] = [];
  for await (const item of iterable) items.push(item);
  return items;
}

export async function copyTuples(saver: BaseCheckpointSaver, tuples: CheckpointTuple[]) {
  for (const { checkpoint, metadata, pendingWrites = [], ...tuple } of tuples) {
    const configurable = { ...tuple.config.configurable, checkpoint_id: undefined };
    const parentConfig = tuple.parentConfig ?? { configurable };
    const storedConfig = await saver.put(parentConfig, checkpoint, metadata as never, checkpoint.channel_versions);
    for (const taskId of new Set(pendingWrites.map(([id]) => id))) {
      const writes = pendingWrites.filter(([id]) => id === taskId).map(([, ...write]) => write);
      await saver.putWrites(storedConfig, writes, taskId);
    }
  }
}
