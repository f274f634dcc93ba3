# `recover` dropped a flush that lacked only its manifest

- **Found by:** the tester of recovery.
- **Symptom:** a commit was gone and a deleted session returned, although `recover --from-bucket` restored both from the same bucket.
- **Cause:** the survivor's log was compared only with manifests.
- **Fix:** the comparison also finds the flushes that a restore would adopt, and requires their newest write in the log, by version and time.
- **Rejected:** comparing versions or log indexes alone, because a deposed leader has other writes with the same numbers. Refusing for any
  newer index file, because a restore cannot use an incomplete flush and would lose the survivor's commits too.
- **Cost:** one more LIST per partition. The comparisons now run four at a time.
- **Tests:** `TestRecoverRefusesSurvivorThatLacksUploadedFlush`, `TestRecoverAcceptsSurvivorWithWritesOfUploadedFlush`.
