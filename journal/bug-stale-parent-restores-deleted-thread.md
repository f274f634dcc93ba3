# A request with a deleted checkpoint_id let a running graph undo the deletion

- **Found by:** the tester of the framework adapters.
- **Symptom:** A run survived its thread's deletion and stored the deleted conversation, because a new conversation named its
  checkpoint as a parent.
- **Cause:** Every `parentId` counted as a pruned checkpoint.
- **Fix:** Only a stored checkpoint or `prunedIds` satisfies a dependency.
- **Cost:** None measured.
- **Test:** `sdk/typescript/test/langgraph-runs.test.ts` and `sdk/python/tests/test_langgraph_runs.py`: fails a run after a
  deletion although another run names its checkpoint.
