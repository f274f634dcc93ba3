import { resolve } from "node:path";
import { defineConfig } from "rolldown";

// Node.js spends about a millisecond on each module file, so the package is bundled.
const input = ["src/index.ts", "src/openai-agents.ts", "src/langgraph.ts", "src/claude-agent-sdk.ts"];
const external = /^(node:|@|lru-cache|xxhash-wasm)/;

export default defineConfig([
  { input, external, platform: "node", output: { dir: "dist", chunkFileNames: "shared/[name].js", cleanDir: true } },
  // Browsers and edge runtimes get a build without the framed protocol. Its index.js imports no other package.
  {
    input,
    external,
    platform: "browser",
    resolve: { alias: { "./framed-transport.js": resolve("src/web/framed-transport.ts") } },
    transform: { inject: { Buffer: [resolve("src/web/buffer.ts"), "Buffer"] } },
    output: { dir: "dist", entryFileNames: "web/[name].js", chunkFileNames: "web/shared/[name].js" },
  },
]);
