# Cold reads blocked live reads in a store outage

- **Found by:** the tester of access control and resource bounds.
- **Symptom:** With 20 uncached reads per second, 65 of 100 reads of an unflushed session got "no capacity for read responses".
- **Cause:** Reads that waited for the store held all response memory of their connection, which forwarded requests share.
- **Fix:** They move to a group of their own within their token, and back once they are loaded.
- **Cost:** The reads of one token from the store get half of its response memory, however many connections they use.
- **Test:** `TestReadsFromAHangingStoreLeaveMemoryForOthers`
