# Two reads that waited for the store blocked all large reads of their token

- **Found by** the reviewer of the fix in `bug-read-costs-whole-session.md`, which had introduced it.
- **Symptom:** in a store outage, beside reads of two uncached sessions with over 120,000 messages of one byte, the read of an unflushed session of 3 MiB got `unavailable`.
- **Cause:** a read reserved the records of its commits before the fetch, up to 34 MiB. The reads that wait for the store get 32 MiB, and may exceed that by one request. Two thus held the token's 64 MiB.
- **Fix:** the records are reserved just before each decoding. A read that waits for the store holds only its page, and the records of what the disk cache has supplied.
- **Cost:** if the memory is not free after the fetch, the read waits and is repeated, usually from the memory cache. The commits from other replicas' caches are reserved only after their decoding.
- **What remains:** a page of over 100,000 messages that the disk cache has except for a gap still holds its records during the wait.
- **Rejected:** a cap on the reservation, which is less than the records take, and leaves each slow fetch holding several times its page.
- **Test:** `TestReadReservesTheRecordsOfTinyCommits`.
