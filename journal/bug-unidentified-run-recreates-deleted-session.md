# A run stored a reply that quoted a deleted session

- **Found by:** the tester of the framework adapters.
- **Symptom:** This happened to a TypeScript run without a `resumeToken`, to one whose session was created again, and to every run
  of the Python Agents SDK 0.10.
- **Cause:** The appends of an unidentified run were unconditional, and those of the others only required that the session exists.
- **Fix:** A run's appends require the conversation that it has read. A resumed run must find the calls that it answers, and is
  bound to the session at that write. Python finds a run's read in its context. [The design](agent-run-conditions.md) has the
  options.
- **Cost:** A run also fails after another caller's `popItem`. The test of a pause whose call the runner did not store expected a
  result without its call, and now expects none.
- **Test:** `sdk/typescript/test/openai-agents-runs.test.ts`: a run stores nothing in a recreated session; a resumed run with a
  token false. `sdk/python/tests/test_openai_agents_runs.py`: `test_run_stores_nothing_after_a_deletion`,
  `test_resumed_run_stores_its_items_only_in_its_conversation`.
