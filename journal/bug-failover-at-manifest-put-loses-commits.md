# One PUT of a manifest made an older copy pass the check of every node

- **Found by:** a tester of the operator's tools.
- **Symptom:** the store's endpoint failed over just before a manifest's PUT. All partitions then flushed into the outdated copy, and after the
  failback the bucket had none of 100 commits.
- **Cause:** the [check](bug-older-bucket-at-same-url-receives-flushes.md) accepted any successor of the required manifest, including the one just written.
- **Fix:** a successor counts only together with the index file of its newest run, which was stored before the failover.
- **Rejected:** accepting only the exact key. A disconnected replica can name a collected manifest, and would stop the flushes of its node.
- **Cost:** two more GETs when the required manifest has been collected.
- **Remaining:** see the [later fix](bug-second-failover-after-manifest-put-loses-commits.md).
- **Test:** `TestManifestPutDoesNotMakeAnOlderCopyCurrent`.
