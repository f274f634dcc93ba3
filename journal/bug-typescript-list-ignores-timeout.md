# After a split, TypeScript `list` ignored its timeout and signal

- **Found by:** the tester of the SDKs.
- **Symptom:** a list with a timeout of 500 ms returned after 3 s.
- **Cause:** it awaited a refresh of the partition map, and gave each request a whole timeout.
- **Fix:** the refresh runs in the background, and the requests of a list or flush share one deadline.
- **Cost:** until the refresh ends, a split range is visited sequentially.
- **Test:** `call.test.ts`.
