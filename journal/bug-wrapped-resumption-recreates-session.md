# A resumed run behind the wrapper recreated a deleted session

- **Found by:** the reviewer of the adapters' fixes.
- **Symptom:** A session that was deleted during a pause had the tool's result and the reply.
- **Cause:** The runner reads before a resumed run's first append, and that read became the run's view.
- **Fix:** An append that answers a tool call requires that call or its marker.
- **Cost:** One read for each such append.
- **Rejected:** See [the conditions](agent-run-conditions.md).
- **Test:** `sdk/typescript/test/openai-agents-runs.test.ts`.
