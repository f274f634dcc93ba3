# `recover --from-bucket` performed an ordinary recovery on the first release

- **Found by:** the tester of leads.
- **Symptom:** the node forced four groups onto its own log, and the command failed a minute later.
- **Cause:** `from_bucket` is a later field of an existing RPC.
- **Fix:** the command reads the status first, and refuses if an answering node reports no version.
- **Cost:** one more status request.
- **Rejected:** a dry run as the probe. It fails for a lost manifest, which the forced run publishes again.
- **Test:** `TestRecoverFromBucketForcesNothingOnTheFirstRelease`.
