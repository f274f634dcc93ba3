# A late DELETE of a worker's objects damaged the next backup

- **Found by:** the tester of the operator's tools.
- **Symptom:** Every command succeeded, but `verify --backup latest` failed.
- **Cause:** A prune kept recent objects only for a pending marker that followed the last completed backup. A worker writes
  none, and that of an overlapping backup can be older.
- **Fix:** A prune keeps every object that was stored since the start of the last completed backup, whichever process copied it.
- **Cost:** Unreferenced objects from that period stay until the next backup. The start is estimated up to about 2 s early, but
  not before the previous backup's record.
- **Test:** `TestLateDeleteOfAWorkersObjectsDamagesNoBackup`.
