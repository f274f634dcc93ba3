# `recover --from-bucket` restored an earlier retention

- **Found by** the tester of upgrades.
- **Symptom:** on an older copy of the bucket, the new cluster had the copy's retention, which deleted all sessions.
- **Cause:** only the logs that the command set aside had the newest settings. The controller compared them with the bucket once per term.
- **Fix:** the command stores the nodes' highest revision before any log is set aside. The controller also checks the bucket every minute.
- **Cost:** one LIST and one GET per minute.
- **Tests:** `TestRecoverFromBucketKeepsNewestSettings`, `TestDeletedSettingsAreStoredAgain`.
