# A partition's own orphans outlived the erase deadline after a split

- **Found by:** `TestErasureOfManyObjectsMeetsDeadlineDuringSplit`, when an additional store call changed the schedule of its first seed.
- **Symptom:** the upload of a deposed leader held a removed message after the deadline of 10 s.
- **Cause:** a search that finds keys of an ancestor [defers the partition's own candidates](bug-ancestor-keys-wait-for-fence.md).
  While the halves rewrote their parent's data, four consecutive searches found such keys.
- **Fix:** the edit with the ancestor's keys also has the fence, and the own candidates that an earlier fence covers. A candidate is
  therefore deferred once.
- **Failed attempt:** a fence and an edit for the own candidates right after that of the ancestor. Their two publications delayed the
  next search, so a parent's object missed the deadline in 1 of 60 seeds.
- **Cost:** none.
- **Test:** `compaction`: `TestOwnOrphanIsListedAlthoughEachSearchFindsAncestorKeys`, and the unchanged scenario.
