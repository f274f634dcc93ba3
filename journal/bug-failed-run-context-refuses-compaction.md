# After a failed run, a reused RunContext could not compact

- **Found by:** the tester of the clients.
- **Symptom:** A later compaction kept the summarized turns, or failed after a `popItem`.
- **Cause:** A session does not observe a failure, so the failed run remained a possible caller.
- **Fix:** A read enters its ID in an `AsyncLocalStorage`, which the later calls of its run inherit. That rules out the other
  runs. Without this evidence, a compaction must be valid for all of them.
- **Cost:** Runs that start inside a tracing span, or through a wrapper that awaits before `getItems`, give no such evidence,
  and behave as before.
- **Test:** `sdk/typescript/test/openai-agents-compaction.test.ts`: compacts with the RunContext of a failed run. Another
  test shows why a new read cannot simply end the earlier runs: one of them may still be active.
