# One session was refused at 25% fill

- **Found by:** the tester of disks and store outages.
- **Symptom:** In a store outage, the only active session got `buffer_full` although no limit is documented below 50%.
- **Cause:** A session's share of a quarter applied at any fill.
- **Fix:** It applies from 50% fill on.
- **Cost:** One session can take half of a buffer instead of a quarter.
- **Test:** `TestSessionAndQuorumLimits`.
