# A slow witness PUT replaces the record of a clean shutdown

- **Found by:** the tester of the replication fixes.
- **Symptom:** a graceful reboot beside a dead node sometimes stopped the quorum. The first version of the disk proof had caused this.
- **Cause:** the clean shutdown was a flag in the witness record, and the canceled PUT before it could take effect later.
- **Fix:** the shutdown has its own key, `witness/ID.shutdown`. It costs one PUT per shutdown, and one GET per start without a proof.
- **Test:** `TestRestartBesideDeadNodeNeedsNoOperator`, "late witness record".
