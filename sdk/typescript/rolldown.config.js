import { readFileSync } from "node:fs";
import { resolve } from "node:path";
import { defineConfig } from "rolldown";

// Node.js spends about a millisecond on each module file, so the package is bundled.
const input = ["src/index.ts", "src/openai-agents.ts", "src/langgraph.ts", "src/claude-agent-sdk.ts"];
const external = /^(node:|@|lru-cache|xxhash-wasm)/;

/** Returns the licenses of the packages that a chunk includes. */
function createBanner({ moduleIds }) {
  const directories = new Set(moduleIds.flatMap((id) => /^.*node_modules[/\\][^/\\]+/.exec(id) ?? []));
  return [...directories]
    .map((directory) => `/*!\n${readFileSync(resolve(directory, "LICENSE"), "utf8")}*/`)
    .join("\n");
}

const output = { dir: "dist", postBanner: createBanner };

export default defineConfig([
  { input, external, platform: "node", output: { ...output, chunkFileNames: "shared/[name].js", cleanDir: true } },
  // Browsers and edge runtimes get a build without the framed protocol. Its index.js imports no other package.
  {
    input,
    external,
    platform: "browser",
    resolve: { alias: { "./framed-transport.js": resolve("src/web/framed-transport.ts") } },
    transform: { inject: { Buffer: [resolve("src/web/buffer.ts"), "Buffer"] } },
    output: { ...output, entryFileNames: "web/[name].js", chunkFileNames: "web/shared/[name].js" },
  },
]);
