# `--last-complete` dropped a day of flushed commits

- **Found by:** the reviewer of [that flag](bug-lagging-bucket-hides-old-sessions.md).
- **Symptom:** a bucket was copied daily, and the newest copy had a manifest without its objects. The restore used the previous day's manifest, although the runbook allows an hour.
- **Cause:** only an incomplete manifest was compared with that bound, and a periodic copy has none between its runs.
- **Fix:** a manifest from before that hour is used only if the next flush after it is the last of a manifest within the hour. That is the state of a partition that was idle.
- **Rejected:** comparing only the times, which refuses the first flush after an idle hour.
- **Cost:** such a partition is refused if the replica also lacks the manifest of that first flush, because nothing then dates the commits in between.
- **Test:** `TestLastCompleteManifestDropsAtMostAnHourOfCommits`.
