# `verify` and `backup` reported damage during a settings change

- **Symptom:** the store throttled the PUT of `settings/REVISION`, and both commands exited with 1 although the bucket was intact.
- **Cause:** the revision and its copy were written concurrently to save a round trip, while readers take a copy without its original for a loss.
- **Fix:** the copy is written second. A grace period in the readers was rejected, because a throttled PUT has no time bound.
- **Other copies:** all four writers of a manifest's copy already follow the manifest's PUT or a read of it. A backup's catalog key follows its record.
- **Cost:** `settings set` takes one more PUT latency.
- **Test:** `TestUnfinishedSettingsChangeIsNoDamage`.
