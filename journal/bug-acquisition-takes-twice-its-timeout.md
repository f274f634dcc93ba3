# An acquisition with a commit ID took up to twice its timeout

- **Found by:** the reviewer of the writer fixes.
- **Symptom:** `acquireWriter` with a timeout of 4.5 s failed after 8 s.
- **Cause:** each of its two commits got the whole timeout. In Go, that needed a context without a deadline.
- **Fix:** the second commit gets the remaining time, in all SDKs.
- **Cost:** none.
- **Tests:** "both commits of an acquisition share its timeout" in the conformance suite, `TestCommitsOfAnAcquisitionShareTheClientTimeout`.
