# An omitted summary lost a successful run's question

- **Found by:** the tester of mixed versions, also as `guardrail-pause-loses-question`.
- **Symptom:** After one rejection in a reused `RunContext`, every run that compacted succeeded, but stored neither its question nor its summary.
- **Cause:** The adapter omitted a summary whose input was unknown. The runner passes nothing that precedes the compaction item, so only the summary has the
  run's unstored items. The input stayed unknown because a rejection that is summarized, or made inside `asTool`, never gets a stored result.
- **Fix:** A compaction is stored whole, or throws `HistoryChangedError` and changes nothing. Three kinds of sequential use now have a known input:
  - The adapter counts a context's unfinished runs instead of all its runs. The final reply of the last one ends the tracking of rejections.
  - A rejection that is in no pause belongs to the only open pause, if the context has no other unfinished run.
  - Each call of a pause has its own answer, so the calls can be approved in separate resumptions.
- **Cost:** The [remaining](bug-resumed-run-skips-compaction.md) [cases](bug-approved-run-omits-summary.md) of an unknown input fail the run, after its tools have
  executed. The pause with an output guardrail is one of them.
- **Assumption:** The second rule misattributes a rejected run that `contextStrategy: "replace"` moves into the context of another paused run of its session.
- **Test:** `sdk/typescript/test/openai-agents-compaction.test.ts`: sequential runs with one RunContext; compacts a resumed run after separate approvals;
  refuses the summary of a run whose pending call the runner did not store.
