# A restore from a lagging bucket made all old sessions unreadable

- **Found by:** a tester, with a replica of the bucket that had the newest manifest but not its index file.
- **Symptom:** the only flag that continued, `--allow-missing-data`, made 100 unaffected sessions uncertain, although an intact older manifest existed.
- **Cause:** a restore always used the newest manifest.
- **Fix:** `init --restore --last-complete` replaces an incomplete manifest by the newest complete one of its generation, which can be that of the parent of a split. It adopts the complete flushes after that, and warns of each such partition. The refusal names the flag.
- **Rejected:** doing so under `--allow-missing-data` or `--discard-unpublished`. The dropped flush was published and may have deletes, which the first flag promises to hide, and the second is passed routinely.
- **Wrong guess:** the first version took any complete manifest. Its test showed that one lost old object then selects an empty first manifest, so the search [stops an hour before the newest commit](bug-last-complete-drops-a-day.md).
- **Limit:** older manifests stay for about a minute in the source.
- **Test:** `TestRestoreCanSelectTheLastCompleteManifest`.
