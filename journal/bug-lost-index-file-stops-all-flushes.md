# One lost index file stops the flushes of all partitions

- **Found by:** the tester of the core.
- **Symptom:** the store loses the newest index file of the last publication while its manifest has no current copy, as just after an upgrade
  from 0.3.0. No partition flushes, and `store_failing` wrongly calls the manifest missing. Commits continue.
- **Cause:** the [check for an older copy of the bucket](bug-second-failover-after-manifest-put-loses-commits.md) introduced it.
  `hasSecondObject` finds neither object, and nothing tells the scrub of the index file.
- **Open:** no fix has been attempted. `requireManifest` could make that key a suspect of its leader's scrub. The check stays, because the
  bucket lost acknowledged commits without it.
- **Test:** `test/knownbugs/replicas/lost-index-file-stops-all-flushes.py`, which is expected to fail.
