# `recover` continued from an outdated replica while the current one was only down

- **Found by:** the testers of membership and of recovery, in three forms.
- **Symptom:** the command that status named dropped commits that a stopped node held. That node was unknown to the survivor, was dead in
  the survivor's map, or held groups whose obsolete membership still had a quorum.
- **Cause:** the possible holders were the `ACTIVE` nodes of a map that the code itself assumed to be outdated. Groups that only waited for
  the named node were not checked at all.
- **Fix:** the claim in the bucket has the ID and address of every node. Without a controller leader, each node of the map or the claim
  that is not excluded must answer or be named, whatever its state, before any group is forced or released. A node that only the claim
  has can be named, and is then revoked. The leader reads its claim again every minute, because a late PUT can replace it.
  The controller orders memberships by history and then by index.
- **Rejected:** addresses alone, because a new node can have the address of a known one; they remain the fallback for a claim of 0.5.0.
  The keys under `witness/`, because they include every node of every earlier cluster and have no address.
- **Cost:** an operator must also name long-dead nodes that were never decommissioned. One GET a minute.
- **Limit:** a node that has joined and stopped within one store outage is in no record. Its log is kept for `extract`.
- **Tests:** `test/simulation/holders_test.go`, `TestRandomRecoveryBehindMovedReplicas`.
