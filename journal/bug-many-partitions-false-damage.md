# Readers reported a missing manifest beside a large, healthy cluster

- **Found by:** the tester of features.
- **Symptom:** with 512 active partitions, the change feed and `backup` failed with "object not found".
- **Cause:** reading all listed manifests took 17 s, and collectors delete a superseded one after 5 s. Each miss discarded all progress.
- **Fix:** after a miss, `LoadManifests` lists only that range again, and continues with the successor. Concurrent reads would only have
  moved the limit.
- **Cost:** one LIST per collected manifest.
- **Test:** `TestLoadManifestsFinishesWhileEveryPartitionCollectsItsManifest`.
