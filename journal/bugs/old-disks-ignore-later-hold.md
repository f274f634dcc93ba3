# Old disks deleted sessions under a later hold

- **Found by:** a review of the tenant table, and then shown in the simulation.
- **Symptom:** all nodes start from snapshots that precede a hold, and a partition has flushed nothing since. It accepted a delete until the controller had adopted the bucket's table.
  Expiry and revoked tokens pass the same check.
- **Wrong guess:** that this happens during a store outage. Nothing serves then. The gap opens when the store answers the partition before the controller.
- **Fix:** each node lists the tenant table once after its start. After a restart of all voters, a replica serves only once the node's minimum version has reached that of the listing.
- **Cost:** two LISTs per start. If all nodes stop in the middle of a change of the table, their partitions also wait for the controller.
- **Rejected:** raising the minimum from the listing. That is durable and spreads to all nodes, so one wrong listing would stop the cluster.
- **Test:** `simulation`: `TestOldDisksDeleteNothingUnderALaterHold`.
