# Readers reported a lost manifest after an outage or during a slow drain

- **Found by:** the tester of backups.
- **Symptom:** `verify`, `export` and `backup` exited with 1 beside an intact, running cluster.
- **Cause:** they gave a flush a fixed 30 s from its index file on. That included outages, and the upload of its data objects.
- **Fix:** a flush stores its index file last. The 30 s start again after an outage, and when the partition publishes an earlier flush.
- **Cost:** a flush takes one PUT's latency longer. No commit waits for it.
- **Tests:** `TestOutageDoesNotCountTowardThePublicationTimeout`, `TestFlushStoresItsIndexFileAfterItsDataObjects`.
