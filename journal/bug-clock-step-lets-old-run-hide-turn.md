# After a step of a clock, a stalled checkpoint hid the next completed turn

- **Found by:** the tester of the SDKs.
- **Symptom:** The thread opened at a cut-off worker's old checkpoint, in both languages.
- **Cause:** A checkpoint's age was a difference of wall-clock times, so a backward step of the worker's clock made it 0. A
  forward step of the leader's clock between the two commits had the same effect.
- **Fix:** The age is measured at the start of `put`, and then grows by the greater of the wall and the monotonic time. If the IDs
  and the leader's clock at the run's previous commit both say that a checkpoint is the earlier one, its writer decides so, and no
  reader compares commit times.
- **Rejected:** Monotonic time alone omits a suspension of the machine. A third estimate for readers would make older SDKs read
  another order.
- **Remaining:** A run without an earlier commit has no second measurement of the leader's clock. LangGraph also does not report
  when it creates a checkpoint, so a backward step before the delayed `put` of a backlog is not seen.
- **Cost:** None.
- **Test:** `sdk/typescript/test/langgraph-clocks.test.ts` and `test_langgraph_clocks.py`: a stalled checkpoint hides no turn
  after a clock step.
