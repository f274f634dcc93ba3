# OpenAIResponsesCompactionSession deleted another worker's turn

- **Found by:** the tester of the framework adapters.
- **Symptom:** A turn that ended during `responses.compact` was lost, in both languages. The manual said that such a compaction is
  refused.
- **Cause:** The wrapper calls `clearSession` and `addItems` without a run, and the delete was unconditional.
- **Fix:** The run's trace, or in Python its context, identifies those calls. The delete is a compare-and-swap on the run's view,
  and is refused after another caller's change. An item that arrives between the two calls follows the summary. [The
  design](agent-run-conditions.md) has the options.
- **Cost:** The run fails after its items were stored. A manual compaction outside a run stays unconditional.
- **Test:** `sdk/typescript/test/openai-agents-runs.test.ts`: behind OpenAIResponsesCompactionSession.
  `sdk/python/tests/test_openai_agents_runs.py`: `test_compaction_is_refused_after_a_change_by_another_worker`.
