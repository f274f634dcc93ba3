# Status ignored voters that shared a zone

- **Found by:** the tester of upgrades and status.
- **Symptom:** After a zone had returned, status had no problem, and restarting another zone stopped partitions.
- **Cause:** Status did not look at zones.
- **Fix:** The problem `zone_shared` names each group in fewer than three zones while three are live.
- **Cost:** Status exits with 2 until the moves end.
- **Test:** `TestSharedZoneIsAProblemOnlyWithThreeLiveZones`.
