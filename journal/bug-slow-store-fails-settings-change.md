# A settings change failed on a slow store

- **Found by:** a tester of the fixes for store failovers.
- **Symptom:** at a store latency of 3 s, most `settings set` commands failed after 15 s, although their changes applied.
- **Cause:** the copy of each revision had doubled the sequential calls, each PUT with its own check of the cluster marker.
- **Fix:** the calls for a revision and for its copy are concurrent, and the node waits 25 s. Every `UNAVAILABLE` error of the change says that
  the revision is in effect, or may have been applied.
- **Failed attempt:** concurrent reads and the longer timeout alone. A change still failed.
- **Cost:** the copy can be stored first. A `verify` or backup between the two PUTs reports the revision's object as missing, and uses the copy.
- **Test:** `TestSettingsChangesSucceedOnASlowStore`.
