# The feed exited during an unfinished flush

- **Found by:** the tester of recovery, after the fix for [lost manifests](bug-lost-manifest-unreported.md), which had caused it.
- **Symptom:** the nodes lost the store between an index file and its manifest. `export --follow` reported a lost manifest and exited.
- **Cause:** both leave the same objects, and the feed treated them as a loss.
- **Fix:** the feed [adopts](bug-restore-discards-uploaded-flush.md) a completely uploaded flush, which is right in both cases. Its cursor records
  the first adopted version, so that a manifest without it is not taken for an older copy of the bucket.
- **Rejected:** waiting for the manifest, which would hide a lost one indefinitely.
- **Cost:** such a flush is delivered up to 90 s late. Release 0.3 refuses the cursor file until the manifest has been read.
- **Limit:** the feed still exits at a flush that cannot be adopted: one of release 0.3, or the first of a split's half.
- **Test:** `TestFeedDeliversUploadedFlushBeforeItsManifest`.
