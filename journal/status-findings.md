# What the status knows

The status said "No problems" in three cases that it could not see, and blamed healthy nodes in a fourth.

| Problem | Rejected, without building it | Chosen |
| --- | --- | --- |
| One node accepts a revoked token | Token names in each report, which would grow with the tenants | One digest of the tokens and their rights, and the last reload error |
| A versioned bucket keeps erased messages | `GetBucketVersioning`, which the documented policy does not permit. Deleting versions, which defeats the operator's purpose. | The version ID in GET and PUT responses, which costs no call. With versitygw, the problem appeared within seconds of enabling versioning, and not before. A lifecycle rule is not visible in this way, so a flag confirms it. |
| A new leader forgets damage for a minute | A copy in the cluster map, which adds a second record of damage. "Unknown" until the first listing, which would make every leader change a problem. | The quarantine in the manifest also takes the first 20 missing objects. A new leader reports it, and lists at once. |
| `partition_unavailable` after `init` | A wait in `init`, which misses the same gap after each leadership transfer | The status waits up to 2 s while a leaderless group has all of its voters |
| An isolated node advises restarting the others | Calling every minority isolated, which hides that two processes have stopped | A node is isolated if most nodes neither answer nor refuse the connection |

Wrong guesses: that a leader always has a scrubber, whereas it serves before its first comparison with the bucket; and that an
isolated node never reaches the controller, whereas two of five nodes can hold its quorum.

Damage is in the manifest only after a merge. If the leader stops before that, its successor finds a missing or truncated object
with its first listing, and a wrong checksum with the next read or pass.
