# One lost index file stops the flushes of all partitions

- **Found by:** the tester of the core.
- **Symptom:** the store loses the newest index file of the last publication while its manifest has no current copy, as just after an upgrade
  from 0.3.0. No partition flushes, and `store_failing` wrongly calls the manifest missing. Commits continue.
- **Cause:** the [check for an older copy of the bucket](bug-second-failover-after-manifest-put-loses-commits.md) introduced it.
  `hasSecondObject` finds neither object, and nothing tells the scrub of the index file.
- **Why the scrub did not help:** its listing has a period of 5 minutes to 8 hours, and pauses while a flush of the node is late.
- **Fix:** the leader reads one byte of that file after a comparison with the bucket, once a minute or when a flush of its node has failed
  the check. It uploads the file from a replica if the bucket has the manifest, no later publication, and every data object.
- **Options rejected:**
  - Deleting the check. The bucket lost acknowledged commits without it.
  - Making the key a suspect of the scrub, or letting the scrub run during late flushes. Its repair is unconditional, so it would also
    complete a rejected manifest in an older copy. It also does nothing while the bucket has a manifest that is not yet published.
  - Reacting only to a failed check. The check can fail on another node, while the leader of that partition has nothing to flush.
- **Cost:** one GET per partition and minute.
- **Remaining:** a bucket that also lacks a data object is indistinguishable from an older copy, and still stops the flushes.
- **Tests:** `TestLostIndexFileWithoutManifestCopyStopsNoFlush`, `TestIdleLeaderUploadsLostIndexFileAgain`, and the planted bug
  `repair-index-in-older-bucket`.
