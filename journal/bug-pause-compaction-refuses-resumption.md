# A Python run could not resume after its own compaction

- **Found by:** the reviewer of the adapters' fixes.
- **Symptom:** With one caller, the resumed run failed with `HistoryChangedError` after its tool had executed.
- **Cause:** The wrapper compacts at a pause too, which removes the call that the resumed run must find.
- **Fix:** The summary gets a marker for each call without a result.
- **Cost:** One control message for each such call.
- **Rejected:** See [the conditions](agent-run-conditions.md).
- **Test:** `sdk/python/tests/test_openai_agents_runs.py`.
