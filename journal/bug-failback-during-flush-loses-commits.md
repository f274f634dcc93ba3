# A failback during a flush published a manifest without its data

- **Found by:** a tester of the operator's tools.
- **Symptom:** the data of a flush went to an older copy, and the store's endpoint returned before the flush ended. `flush` succeeded, and
  after a rolling restart the bucket lacked acknowledged commits.
- **Cause:** the [check](bug-older-bucket-at-same-url-receives-flushes.md) showed which bucket answered after the PUTs, not which had received them.
- **Fix:** after that check, the leader lists the keys of the flush, and repeats it from the log if one is missing. Merges
  [need it too](bug-failback-during-merge-stops-flushes.md).
- **Rejected:** listing during the first check. A failback between their responses would pass both.
- **Cost:** one LIST, and its latency, per flush.
- **Test:** `TestFailbackDuringUploadRepeatsTheFlush`.
