# An append with an unknown outcome took effect after the next clear_session

- **Found by:** the tester of the framework adapters.
- **Symptom:** A request that the network had delayed beyond the timeout recreated the deleted session.
- **Cause:** Nothing excluded an unconditional write, or one that requires a missing session, after its call had ended. All
  adapters of both languages had such writes.
- **Fix:** The adapters remember the commit ID of such a write. The client's next write to that session first uses the ID for a
  request that changes no message, after which a node refuses the delayed one.
- **Rejected:** A compare-and-swap for every append costs a read and conflicts, and does not exclude a delayed creation. Repeating
  the write would apply it, and duplicate the caller's own retry.
- **Cost:** Two more requests after an unknown outcome. Another client's delete does not exclude the write.
- **Test:** `sdk/python/tests/test_openai_agents_runs.py`: `test_delayed_write_has_no_effect_after_a_deletion`.
  `sdk/typescript/test/openai-agents-runs.test.ts`: a delayed append has no effect after clearSession.
