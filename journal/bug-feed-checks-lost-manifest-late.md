# The feed checked for a lost manifest after delivering the older state

- **Found by:** the tester of features.
- **Symptom:** A deleted session was delivered, and with `--resync` a live one was deleted, with exit status 0.
- **Cause:** The check followed the first scan, and an older manifest counted as a restore.
- **Fix:** The check precedes the first scan and every resync.
- **Cost:** A feed delivers nothing while a selected partition has an unpublished flush for over 30 s.
- **Test:** `TestResyncDeliversNoStateBeforeALostManifest`.
