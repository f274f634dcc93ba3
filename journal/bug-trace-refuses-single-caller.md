# Within `withTrace`, a single caller's own calls were refused

- **Found by:** the reviewer of the adapters' fixes.
- **Symptom:** `popItem` and `clearSession` after a run, and `addItems` after `clearSession`, threw `HistoryChangedError`.
- **Cause:** Every append in a trace counted as that of a wrapped run.
- **Fix:** A call is a run's only within a task, agent or turn span, or from the append of a pause on.
- **Rejected:** Requiring a span: without task spans, the runner stores a pause outside any span.
- **Test:** `sdk/typescript/test/openai-agents-runs.test.ts`.
