# Index files exhausted the descriptors of every node

- **Found by:** the tester of disks and store outages.
- **Symptom:** With a long deduplication window, all nodes reached their open file limit together, and again after a restart.
- **Cause:** Each flush within the window has an index file, and each file stayed open.
- **Fix:** Index files are opened on demand through `disk.HandleCache`, which keeps 256 idle handles, and up to 256 for removed files that a
  slow reader still uses.
- **Cost:** A page miss in a file that was not read recently costs an `open`.
- **Test:** `TestIndexFilesShareABoundedNumberOfDescriptors`.
