# A late manifest replaced the history that `recover` started

- **Found by** the tester of open leads.
- **Symptom:** a lost leader's manifest PUT arrived after `recover`. `export` showed the lost history, and the partition stopped.
- **Cause:** manifests are ordered by generation, depth and log index, and `recover` continued at a lower log index of the same generation.
- **Fix:** `recover` reserves a generation in the bucket, and a log entry moves each forced partition to it. The partition accepts no write,
  and the command does not return, until that generation has a manifest. If the late one arrives before that, the command advises `--from-bucket`.
- **Cost:** the partitions of a cluster can differ in their generation. `backup` of release 0.3 refuses such a bucket, and a leader of that
  release does not collect the objects of their common ancestor.
- **Rejected:** a jump of the log index. The manifest of a lost split would still win by its depth.
- **Tests:** `TestLateManifestOfLostLeaderIsIgnoredAndCollected`, `TestRandomFaultsAtRecoverySteps`.
