# A leader whose uploads all failed kept its partitions

- **Found by:** the tester of the fixes for disks and resource bounds.
- **Symptom:** One node's path to the store lost requests above 8 KiB. Its partitions never flushed, and then refused commits.
- **Cause:** Only a probe of one byte decided whether a node's store access was impaired.
- **Fix:** If an upload fails while small probes succeed, the probe must also store an object of its size. The size outlasts the handover, so the leaderships return
  only once the path works.
- **Cost:** Up to 16 MiB of memory and upload for each such probe.
- **Test:** `TestLeaderWhoseLargeUploadsFailHandsOver`.
- **Failed attempt:** A large probe after every failed upload. After an outage it slowed the drain (`TestAdmittedRateIsEvenWithSlowStore`).
