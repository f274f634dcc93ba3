# The feed accepted a destination that had lost a batch

- **Found by:** the tester of the operator's tools.
- **Symptom:** a destination was restored to batch 1, batch 2 had a delete, and batch 3 was pending. The feed started, and the delete never came again.
- **Cause:** it looked only for the file of the newest saved batch, because a crash can leave a gap in the numbers.
- **Fix:** the session set records the ranges of saved batches, and each after `--last-batch` must be pending. It also names a batch before the cursor's write, so a crash after that write does not turn the batch into a gap.
- **Cost:** one `stat` per pending file at the start.
- **Limits:** a set of release 0.5.0 knows only its last saved batch. A destination that is restored to the middle of a batch is not detected.
- **Test:** `TestEachSavedBatchAfterTheConsumersLastMustBePending`.
