# A repeated oldest-first copy kept the older state

- **Found by:** the tester of the fixes.
- **Symptom:** A pruned thread was copied to one target after each turn. After a turn on a fast clock, the copy stayed there.
- **Cause:** The fix of [abandoned branches](bug-copy-opens-at-abandoned-branch.md) took a lower ID and an unknown parent as
  proof of a newest-first copy.
- **Fix:** The stored order holds unless that direction is proven: a checkpoint is stored after its child, or directly after
  its newer neighbor in a listing, which `list` passes to `put` with the checkpoint object. A reader reverses the copied
  checkpoints between the two, in all namespaces. IDs only extend a proven range, by checkpoints whose listing is unknown.
- **Failed attempt:** With parents as the only proof, a differential fuzzer found pruned threads that consist of siblings.
- **Cost:** A copied record has two more fields. [One case](bug-serialized-copy-opens-at-older-branch.md) has no proof.
- **Test:** `langgraph-copies.test.ts` and `test_langgraph_clocks.py`: repeats an oldest-first copy.
