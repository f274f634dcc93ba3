# A newest-first copy to a deleted thread's ID failed

- **Found by:** the tester of the framework adapters.
- **Symptom:** The first `put` waited, and failed with `HistoryChangedError`, in both languages.
- **Cause:** Once a saver had seen a thread lose any checkpoint, each record waited for its parent.
- **Fix:** A `put` outside a run that has all its values is refused only if its parent is known to be lost, and it is not itself a
  lost checkpoint or a stored one's parent, as in a repeated copy.
- **Rejected:** Accepting every such `put` would let a late write recreate the thread. An existing test showed that. It also
  asserted that the repeated copy fails, and was split in two.
- **Cost:** Such a `put` whose parent is an older checkpoint of the deleted thread is accepted, as it is by a saver that has not
  seen the deletion.
- **Test:** `langgraph-copies.test.ts` and `test_langgraph_copies.py`: copies to a deleted thread;
  `test_refuses_a_new_child_of_a_deleted_checkpoint`.
