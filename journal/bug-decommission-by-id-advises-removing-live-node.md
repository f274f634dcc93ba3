# `decommission` of a dead member's ID advises removing a live node

- **Found by:** the tester of the replication fixes.
- **Symptom:** the command removed the dead member, but failed, and named the node that had moved to its address.
- **Cause:** the new check for a successor took every member at the address for one.
- **Fix:** it does not apply to a node that has left by its decommissioning.
- **Test:** `TestNodeAtAddressOfDeadMemberIsReadyAndNotDecommissioned`.
