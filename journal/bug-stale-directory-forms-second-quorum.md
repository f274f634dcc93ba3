# A moved node's old directory formed a second quorum

- **Found by:** the tester of the rejoin fixes.
- **Symptom:** a node moved to another machine with a copy of its directory. The old directory started without the store, beside a
  disconnected voter. The two returned a deleted session, and acknowledged a commit that was lost.
- **Cause:** the old machine's position file still proved the old directory, and [replaced the witness record](bug-restart-in-outage-stops-quorum.md),
  which named the boot on the new machine.
- **Fix and cost:** those of [the revoked node](bug-restarted-revoked-node-forms-quorum.md). The old directory waits for the store, and retires.
- **Rejected:** also clearing the position file's proof at a shutdown that is announced only to peers. They do not acknowledge it, so a
  graceful restart could lose a proof that a crash keeps.
- **Test:** `TestStaleDirectoryFormsNoQuorumWithoutStore` in the simulation.
