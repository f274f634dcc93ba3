# A downgraded node counted as healthy, but replicated nothing

- **Found by:** the tester of upgrades.
- **Symptom:** a 0.2 binary started in an upgraded cluster, and clients began to set metadata. Status had no problem. After another
  node stopped, 14 of 24 commits failed.
- **Cause:** the map's format version only rises, and nothing compared later reports with it.
- **Fix:** status reports a node below that version as `node_outdated`. A leader refuses metadata while a member is known not to decode it.
- **Remaining limit:** the old binary cannot replicate a partition that already has metadata, and it answers `/readyz` itself.
  Downgrades stay unsupported.
- **Cost:** a commit with metadata inspects the group's members.
- **Tests:** `TestDowngradedNodeIsReportedAndSuspendsMetadata`. The simulation's final check accepts `node_outdated`, but only for
  nodes that emulate an older binary.
