# Two truncations made a cached session unreadable in a store outage

- **Found by:** the tester of disks and store outages.
- **Symptom:** After a failover, a read got `store_unavailable` although every disk cache had the commits.
- **Cause:** A follower without the published index file still copied the next memtable to its cache. The cache was then two rewrite
  versions ahead of the tree, and serves only one previous version.
- **Fix:** Only the memtable that follows the open tree is copied before its publication.
- **Cost:** A memtable that is sealed while a tree opens is copied later.
- **Test:** `TestTruncatedSessionStaysReadableWhenFollowersLackThePublishedTree`.
