# A large append reported no effect although it was applied

- **Found by:** the tester of the framework adapters.
- **Symptom:** `addItems` above one commit threw `UnavailableError` with its item stored, and a retry duplicated it.
- **Cause:** Errors of the reads that confirm the last commit propagated unchanged.
- **Fix:** They become `OutcomeUnknownError`, as do those of a thread deletion's last request. A prune and a subpath's deletion no
  longer read after their commit.
- **Cost:** None measured.
- **Test:** `sdk/typescript/test/adapter-writes.test.ts` and `sdk/python/tests/test_openai_agents.py`: an unconfirmed append has
  an unknown outcome.
