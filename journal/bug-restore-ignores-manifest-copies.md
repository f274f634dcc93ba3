# Readers ignored the copies of lost manifests

- **Found by:** the second tester of the bucket tools.
- **Symptom:** after two adjacent partitions had lost their manifests, a restore dropped 21 of 40 sessions although `latest/` had both copies.
  Without any manifest it was refused. `backup`, `export` and `verify` never read a copy.
- **Cause:** the bounds of lost ranges came only from the remaining manifests, so adjacent gaps became one range, which matched no copy.
- **Fix:** gaps are also cut at the bounds of the copies, and a store with only copies counts as damaged instead of empty. The other readers
  use a copy if the bucket shows no later change. `verify` and `backup` still report the lost manifest. A lossless restore no longer
  warns of `data_loss`, and the version counter of a partition that starts empty also exceeds that of its unusable copy.
- **Cost:** more reads, only for ranges without a readable manifest.
- **Omitted at first:** the change feed and `extract --store` failed until the manifest was published again, and now use the copy too.
  A backup listed a partition from a current copy as outdated, so `export --backup` and `verify --backup` failed for a complete backup.
  That damage is now among its `other_problems`, unless the previous backup has a newer manifest than the copy.
- **Tests:** `TestReadersUseCopiesOfAdjacentLostManifests`, `TestFirstBackupUsesTheCopyOfALostManifest`,
  `TestFeedUsesOnlyCurrentCopyOfDamagedManifest`.
