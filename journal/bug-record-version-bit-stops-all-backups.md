# One wrong bit in a record's format version stopped all backups

- **Found by:** the tester of the operator's tools.
- **Symptom:** `backup` and `backup list` failed with "has format version 0".
- **Cause:** No checksum covers the version, and a wrong one did not count as corruption.
- **Fix:** A version below 1, or another version with a valid version 1 checksum, is corruption.
- **Cost:** A later format must include its version in the checksum.
- **Test:** `TestWrongFormatVersionOfARecordStopsNoBackup`.
