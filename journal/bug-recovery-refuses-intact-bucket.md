# A restore called the bucket of a running cluster incomplete

- **Found by:** the tester of large clusters.
- **Symptom:** from 400 active partitions on, `recover --from-bucket` and `init --restore --force` advised `--allow-missing-data`.
- **Cause:** they check the bucket before they stop the cluster, and took collected manifests, index files and data objects for lost ones.
- **Fix:** [manifests](bug-many-partitions-false-damage.md) are listed again by range. `IndexCheck` and `FindLostObjects` confirm damage
  against the newest manifest of its partition, and otherwise continue with that manifest.
- **Cost:** one listing of the manifests per partition with a missing object.
- **Tests:** `TestIndexCheckIgnoresCollectedFiles`, `TestFindLostObjectsIgnoresCollectedObjects`.
