export { QcommitClient } from "./client.js";
export { createCommitId } from "./commit-id.js";
export * from "./errors.js";
export type * from "./types.js";
export type { Writer } from "./writer.js";
