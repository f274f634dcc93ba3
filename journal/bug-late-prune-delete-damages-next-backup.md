# A prune's late delete removed objects from the next backup

- **Found by:** the tester of the operator's tools.
- **Symptom:** `latest` had no readable session, although the prune and the backup had succeeded.
- **Cause:** The prune deleted the objects of an unfinished backup, whose keys the next backup wrote again.
- **Fix:** Objects that were stored since the start of an unfinished backup stay until a later backup completes.
- **Cost:** They use space until then.
- **Test:** `TestLateCallsOfAnInterruptedBackupAndItsPruneDamageNoBackup`.
