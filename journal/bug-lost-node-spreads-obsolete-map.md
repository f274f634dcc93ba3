# A lost node gave every node an obsolete map for good

- **Found by:** the tester of membership.
- **Symptom:** repairs and settings stopped, while status reported no problem.
- **Cause:** `recover` chose the highest epoch of the survivors plus 1, and term gaps had given the lost nodes a higher one.
- **Fix:** the high 32 bits of an epoch are a generation that `recover` reserves in the bucket, and the low bits count the term gaps.
- **Rejected:** a leader that overtakes any reported epoch. Two lost nodes that still form a controller would overtake the recovered map too.
- **Cost:** one empty object for each `recover`. After it, a controller leader of release 0.5.0 starts no epoch at a term gap.
- **Tests:** `TestMapOfLostNodeDoesNotReplaceRecoveredMap`; `clustermap`: `TestRecoveryEpochExceedsEpochsOfLostNodes`.
