# Early seals starved a split

- **Found by:** the tester of mixed versions.
- **Symptom:** With an erase deadline of 4 minutes and overlapping uploads, a requested split had not happened after 130 s, although the store kept up.
- **Cause:** A split waits until no memtable is sealed. It extended the flush interval, but did not postpone the [early seals](bug-slow-store-misses-erase-deadline.md).
- **Fix:** It postpones those too, except during throttling. It does not flush again after a flush that has postponed an early seal.
- **Failed attempt:** With the postponement alone, commits got `buffer_full`.
- **Cost:** Behind a slow store, a split can copy more of the log. It still waits while the partition throttles commits.
- **Test:** `TestSlowStoreSealsMemtablesEarly`.
