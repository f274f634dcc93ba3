# A revoked token's event stream outlived its limit

- **Found by:** the tester of access control and resource bounds.
- **Symptom:** Without a quorum the stream sent nothing for 30 s, and ended only then.
- **Cause:** Comments and the check of the credentials followed each read.
- **Fix:** They run on a ticker beside the read.
- **Cost:** One more goroutine per event stream.
- **Test:** `TestExpiryEndsEventStreamDuringAHangingRead`
