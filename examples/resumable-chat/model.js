import { simulateReadableStream } from "ai";
import { MockLanguageModelV3 } from "ai/test";

/** Counts to the number in the prompt. It continues a reply that the second message has begun. */
export const model = new MockLanguageModelV3({
  async doStream({ prompt }) {
    const [question, reply = ""] = prompt.map(({ content }) => content[0].text);
    const numbers = Array.from({ length: Math.min(/\d+/.exec(question)?.[0] ?? 300, 10_000) }, (_, index) => index + 1);
    const deltas = numbers.slice(reply.split(" ").length - 1).map((number) => `${number} `);
    const chunks = [
      { type: "text-start", id: "reply" },
      ...deltas.map((delta) => ({ type: "text-delta", id: "reply", delta })),
      { type: "text-end", id: "reply" },
      { type: "finish", finishReason: { unified: "stop" }, usage: { inputTokens: {}, outputTokens: {} } },
    ];
    return { stream: simulateReadableStream({ chunks, chunkDelayInMs: 50 }) };
  },
});
