import { defineConfig } from "rolldown";

// Node.js spends about a millisecond on each module file, so the package is bundled.
export default defineConfig({
  input: ["src/index.ts", "src/openai-agents.ts", "src/langgraph.ts", "src/claude-agent-sdk.ts"],
  external: /^(node:|@|lru-cache|xxhash-wasm)/,
  platform: "node",
  output: { dir: "dist", chunkFileNames: "shared/[name].js", cleanDir: true },
});
