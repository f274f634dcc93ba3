# A node at a dead member's address is never ready, and `decommission` removes it

- **Found by:** the tester of upgrades.
- **Symptom:** the moved node stayed unready after the repair, and `decommission ADDRESS` removed it instead of the dead one.
- **Cause:** readiness counted the dead record even without replicas, and an address resolved to the member with the lower ID.
- **Fix:** a member without replicas is no former identity. `decommission` refuses an address that two members have, and prints their IDs.
  A closed connection now drops the report of every member at that address.
- **Test:** `TestNodeAtAddressOfDeadMemberIsReadyAndNotDecommissioned` in `internal/controller`.
