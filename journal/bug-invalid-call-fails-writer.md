# One invalid call ended a writer

- **Found by:** the tester of the clients.
- **Symptom:** metadata that is not JSON, or a TTL above 10 years, failed the writer and dropped the appends behind it.
- **Cause:** only the node checked these, after the call had taken a sequence.
- **Fix:** each writer makes the node's checks before it buffers a commit. A closed writer now gives `invalid_argument` in all SDKs. Python
  and TypeScript gave `unavailable`, which invites a retry.
- **Cost:** the metadata of a writer's commit is parsed twice.
- **Rejected:** giving the refused sequence to the next batch, because later batches are already in flight.
- **Tests:** the scenario "an invalid call of a writer fails alone", and the writer tests of Python and TypeScript for the TTL.
