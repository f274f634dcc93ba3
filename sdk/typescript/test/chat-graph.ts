import { createHash } from "node:crypto";
import { Annotation, type BaseCheckpointSaver, DeltaChannel, START, StateGraph } from "@langchain/langgraph";

/** Returns a deterministic text that is long enough to be stored in chunks. */
export const createText = (name: string) =>
  `${name}:${createHash("shake256", { outputLength: 600 }).update(name).digest("hex")}`;

export const createThreadConfig = (threadId: string) => ({ configurable: { thread_id: threadId } });

/** Each turn waits for `beforeReply`, and then a subgraph that gets the whole history adds a reply. */
export function createChat(
  checkpointer: BaseCheckpointSaver,
  options: { isDelta?: boolean; beforeReply?: () => unknown } = {},
) {
  const texts = options.isDelta
    ? new DeltaChannel<string[], string[]>((current, updates) => current.concat(...updates))
    : Annotation<string[]>({ reducer: (current, update) => current.concat(update), default: () => [] });
  const subgraph = new StateGraph(Annotation.Root({ history: Annotation<string[]>, reply: Annotation<string> }))
    .addNode("model", ({ history }) => ({ reply: createText(`re ${history.at(-1)?.split(":")[0]}`) }))
    .addEdge(START, "model")
    .compile({ checkpointer: true });
  const graph = new StateGraph(Annotation.Root({ texts }))
    .addNode("wait", async () => {
      await options.beforeReply?.();
      return {};
    })
    .addNode("agent", async (state, config) => ({
      texts: [(await subgraph.invoke({ history: state.texts }, config)).reply],
    }))
    .addEdge(START, "wait")
    .addEdge("wait", "agent")
    .compile({ checkpointer });
  return {
    graph,
    runTurn: (threadId: string, name: string, durability: "sync" | "async" | "exit" = "async") =>
      graph.invoke({ texts: [createText(name)] }, { ...createThreadConfig(threadId), durability }),
    readTexts: async (threadId: string) =>
      ((await graph.getState(createThreadConfig(threadId))).values as { texts?: string[] }).texts ?? [],
  };
}

/** Returns the texts of a chat with these turns. */
export const getExpectedTexts = (...names: string[]) => names.flatMap((name) => [name, `re ${name}`]).map(createText);
