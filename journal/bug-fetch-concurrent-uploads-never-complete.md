# Over `fetch`, concurrent large commits aborted each other

- **Found by:** the tester of the SDKs.
- **Symptom:** 32 commits of 500 KB needed 16 s on their link, and all timed out after 30 s.
- **Cause:** each attempt had the time of its own body at 1 Mbit/s, as if it were alone.
- **Fix:** that time is multiplied by the number of large commits in flight, of which there are at most 16.
- **Cost:** none on a fast link. Commits below 64 KiB still rely on the doubling of their attempt's time.
- **Rejected:** a bound on the bytes in flight. One large commit for a partition without a leader would block all others.
- **Tests:** "gives large commits the time of all uploads that share the link".
