# The loss of one partition's last flush stops all flushes (open)

- **Found by:** the tester of the documents' caveats.
- **Symptom:** the bucket loses the data object, the index file and the manifest copy of the cluster's last publication. No partition flushes, and status
  says that the bucket may be an older copy. Commits continue until the buffers are full.
- **Cause:** the bucket then has the same keys as an older copy that has received only the manifest's PUT, or only its replication. Flushes into such a copy
  [have lost commits](bug-second-failover-after-manifest-put-loses-commits.md), so the check stops them.
- **Remedy:** if the bucket is the current one, delete the keys under `manifests/RANGE/` of the partition that the error names. Its leader publishes again,
  and the lost object counts as damaged. With the script's trigger, all flushes resumed within seconds. The error now names the runbook's section.
- **Options rejected, none of them built:**
  - Stopping only that partition if the others' manifests are present. An older copy has those too while they are idle, and their next flushes would be
    lost at the failback.
  - Trusting a manifest whose first PUT and check have succeeded. No PUT of it can have reached a copy, but a replication can deliver it before the objects.
  - A third object for each publication. It costs a PUT per flush, and the loss of four objects has the same effect.
- **Test:** `test/knownbugs/lost-index-and-data-object-stop-flushes.py`.
