# With a clock at the Unix epoch, TypeScript processes generated equal commit IDs

- **Found by:** the tester of the SDKs.
- **Symptom:** two equal commits were acknowledged, and one was stored.
- **Cause:** the time of the last random prefix started at 0, so none was created while `Date.now()` was 0.
- **Fix:** it starts undefined.
- **Cost:** none.
- **Tests:** "the first commit ID of a process is unique while its clock is at the epoch".
