# A saver deleted the thread of a saver with a nested prefix

- **Found by:** the tester of the frameworks.
- **Symptom:** In a store outage, the saver of `app/` deleted a thread of `app/acme/`, and a deletion took 14 s.
- **Cause:** Only the first record named the owner, and a deletion proceeded if that was unreadable.
- **Fix:** A new session's metadata has its prefix's size. A match needs no read, and after a mismatch a failed read fails the
  deletion.
- **Threads of SDK 0.3.0:** Their messages do not depend on the prefix, so no reader can tell their owner. If another prefix can
  name such a thread, a deletion or a prune fails until the caller passes `owns_unmarked_threads`.
- **Cost:** One `stat` per deletion, and about 26 bytes of metadata per thread in the index.
- **Test:** `langgraph-threads.test.ts` and `test_langgraph_runs.py`: deletes only its own thread while the object store is
  unavailable.
