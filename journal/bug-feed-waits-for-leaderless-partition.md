# A following feed waited for a partition without a leader

- **Symptom:** no partition's changes arrived for 70 s.
- **Cause:** the check for lost manifests runs every minute, and waited at least 30 s for each uploaded flush without a manifest. A partition that loses its leader can leave one.
- **Fix:** that check waits only for incomplete flushes. It adopts a complete one when two consecutive checks have found it.
- **Cost:** the flush of a lost manifest arrives up to 30 s later. The checks before the first record and before a resync still wait.
- **Test:** `TestFollowingFeedDoesNotWaitForCompleteFlush`.
