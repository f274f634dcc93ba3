# After a backward step of the worker's clock, a prune failed a live run

- **Found by:** the tester of the SDKs.
- **Symptom:** About 1 run in 10 failed, because its pending writes had been removed.
- **Cause:** Writes that precede their checkpoint were taken for those of a crashed run if their ID was below the latest
  checkpoint's.
- **Fix:** Checkpoints and such writes have a `runId`, and a prune keeps the writes of the run that has stored the latest
  checkpoint.
- **Rejected:** `generation` and `clockId` do not distinguish two runs of one process that start from one state. An existing test
  showed that.
- **Cost:** 19 bytes per checkpoint. The prune of an older SDK ignores the field.
- **Test:** `sdk/typescript/test/langgraph-clocks.test.ts`: a prune keeps the early writes of a live run after a step.
