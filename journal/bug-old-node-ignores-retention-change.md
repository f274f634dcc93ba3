# A node of the first release kept deleting after retention was turned off

- **Found by:** the tester of upgrades.
- **Symptom:** `settings set --retention 0` succeeded with two of three nodes upgraded. The third then deleted 24 of 60 new sessions.
- **Cause:** the controller accepted a change although a member obeys only its flags. Nodes of 0.2 likewise ignore the limits.
- **Fix:** a change needs the format version of the release that added its settings, both in the map and in every current report.
  The called node checks the map too, because the leader may be older.
- **Cost:** a dead node that was never upgraded prevents changes until it is decommissioned. A first-release binary that starts after
  a change still obeys its flags; status reports it as `node_outdated`.
- **Tests:** `TestSettingsChangeWaitsForTheUpgradeOfEveryNode`, `TestOnlyLimitsAreRefusedBesideRelease02`.
