# The feed accepts a destination that was restored to the middle of a batch (open)

- **Found by:** the reviewer of the [check of lost batches](bug-feed-accepts-destination-with-lost-batch.md).
- **Symptom:** a consumer commits each record, and deletes each file. Its destination is restored to the fifth of ten deletes of the newest batch. The feed accepts `--last-batch`, and five deleted sessions stay.
- **Cause:** a complete and a partial batch give the same number, the same cursor and the same output directory, so no check can separate them.
- **Test:** `test/knownbugs/feed-accepts-half-applied-batch.py`.

These designs were examined, and none was built:

| Option | Why not |
| --- | --- |
| The number means the last complete batch | A cursor that is rolled back to it passes, and lacks the sessions of the partial batch |
| A second flag with the last complete batch | A consumer that records it can already make the check itself, as the manual now says |
| A batch's last record gets the next number | It makes the existing check sufficient. But `batch` then differs from the file's name, which breaks consumers, and one that stores the number before the record still misses that record. |
| A second file with one record after each batch | A destination that is restored while that file is pending still passes |
| Keeping the last file, and delivering it again at each start | It delivers erased messages |
| Reading the last batch's changes from the bucket again at each start | A periodic feed delivers everything twice, and must keep the IDs of deleted sessions for one more run |
