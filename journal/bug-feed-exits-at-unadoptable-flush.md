# A following feed exited when a new partition lost the store

- **Found by:** the tester of the documented caveats.
- **Symptom:** a half of a split had uploaded its first flush and no manifest. The feed exited after 84 s of the nodes' outage, and blamed a lost manifest.
- **Cause:** such a flush does not continue the parent's manifest, so it could not be adopted.
- **Fix:** the repeated check ignores the changes of a half without a manifest or a copy of one. The cursor stays before them.
- **Limit:** the checks before the first record and before a resync still fail in that state.
- **Test:** `TestFollowingFeedOutlastsAHalfWithoutManifest`.
