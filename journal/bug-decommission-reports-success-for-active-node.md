# `decommission` reports success for an active machine

- **Found by:** the tester of upgrades.
- **Symptom:** a leaving node crashed with a damaged WAL and rejoined under a new ID. The command said that it "can be stopped".
- **Cause:** the command follows the old ID, and a replaced ID counted as having left.
- **Fix:** the command fails, and names the successor, if another member has the address of the node that has left. Letting the successor
  inherit the decommissioning was rejected, because it would also remove a new machine at that address.
- **Test:** `TestDecommissionFailsWhenAnotherIdentityReplacesTheNode` in `internal/controller`.
