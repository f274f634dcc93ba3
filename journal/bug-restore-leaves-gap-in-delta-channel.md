# A run stored a conversation with a gap after a restore

- **Found by:** the tester who followed earlier leads.
- **Symptom:** A restore lost one tool's acknowledged write but no checkpoint. The run succeeded, and its stored state lacked that
  result.
- **Cause:** Only checkpoints were dependencies.
- **Fix:** A checkpoint whose delta channels are rebuilt from its parent is conditional on the parent's writes that the run has
  read or stored.
- **Cost:** None measured.
- **Test:** `sdk/typescript/test/langgraph-runs.test.ts`: fails a run whose thread has lost a delta write. Python has the same
  rule, untested, because the installed LangGraph has no delta channels.
