# A stale directory takes a moved node's address back

- **Found by:** the tester of upgrades.
- **Symptom:** in a store outage, the old directory of a moved node started again. The node's address in the cluster map alternated, and
  status reported unavailable partitions.
- **Cause:** the controller accepted a new address for a node that still reported from its registered one.
- **Fix:** it ignores such a claim until the registered address has disconnected or fallen silent.
- **Test:** `TestStaleDirectoryAtEarlierAddressDoesNotChangeClusterMap`.
- **Cost:** a node that moves after a power loss is registered only when its last report has expired.
