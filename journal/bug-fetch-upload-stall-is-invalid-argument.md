# A stalled upload failed a valid commit as invalid

- **Found by:** the tester of the clients.
- **Symptom:** after a stall of 20 s, the commit got `invalid_argument`, which ended its writer.
- **Cause:** the node gave that code for every incomplete body.
- **Fix:** a timeout gives `unavailable`, which clients retry.
- **Cost:** none.
- **Tests:** `TestStalledUploadIsUnavailable`.
