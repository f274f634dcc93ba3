import { defineConfig } from "vitest/config";

/** The tests of these files run over both transports. */
const bothTransportFiles = ["client", "delete-prefix", "metadata", "subscriptions", "watch", "writer"];

export default defineConfig({
  test: {
    // The LangGraph validation suite uses the global test functions.
    globals: true,
    fileParallelism: false,
    testTimeout: 60_000,
    hookTimeout: 120_000,
    projects: [
      { extends: true, test: { name: "framed" } },
      {
        extends: true,
        test: {
          name: "fetch",
          include: [`test/{${bothTransportFiles.join()}}.test.ts`],
          env: { QCOMMIT_TEST_TRANSPORT: "fetch" },
        },
      },
    ],
    env: {
      OPENAI_AGENTS_DISABLE_TRACING: "1",
      LANGSMITH_TRACING: "false",
      LANGCHAIN_TRACING_V2: "false",
      AWS_ACCESS_KEY_ID: "fake",
      AWS_SECRET_ACCESS_KEY: "fake",
      AWS_REGION: "us-east-1",
      AWS_EC2_METADATA_DISABLED: "true",
    },
  },
});
