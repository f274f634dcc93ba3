# One full follower disk refused commits

- **Found by:** the tester of the fixes for disks and resource bounds. No release had it.
- **Symptom:** With one of three disks full, most commits got `buffer_full` in a store outage, and after 30 idle seconds with a working store.
- **Cause:** The first [fix for a blocked drain](bug-full-follower-blocks-drain.md) limited the backlog beside a full voter to 64 KiB unless an
  upload had recently succeeded.
- **Fix:** The limit is removed.
- **Cost:** A full follower could block the drain again, which needed another fix.
- **Test:** `TestFullFollowerStopsNoCommitsInAStoreOutage`.
