# The end of asyncio.run canceled a started write

- **Found by:** the tester of the framework adapters.
- **Symptom:** The write took effect after the caller's next `clear_session`, and recreated the session.
- **Cause:** The shielded write was a task of the caller's loop, whose shutdown cancels every task. The LangGraph saver waited in
  such a task too.
- **Fix:** `run_to_completion` runs the write on the background loop, and waits for a plain future. One lock there orders the
  writes of all loops.
- **Rejected:** A task that ignores `cancel` would still depend on the client's own tasks on that loop.
- **Cost:** Each write of the Agents adapter crosses to the background thread, as `pop_item` did.
- **Test:** `sdk/python/tests/test_openai_agents_runs.py`: `test_end_of_asyncio_run_waits_for_a_started_write`.
