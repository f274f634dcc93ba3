# A slow credentials directory stalled every request for 250 ms in each second

- **Found by** the reviewer of the fix in `bug-revoked-token-stays-in-effect.md`, which had introduced it.
- **Symptom:** while each open of `tokens.json` took 600 ms, a client's commits stalled 15 times in 15 s.
- **Cause:** authentication waits for an overdue check of the files, to cover a pause of the process. A check that was merely slow looked the same.
- **Fix:** the files are read on a task of their own. The timer's task waits for it only so long that the previous check is not yet overdue, so only a pause makes one overdue.
- **Rejected:** a larger threshold, which moves the stall to slower file systems and misses more pauses.
- **Test:** `TestSlowFileSystemDelaysNoAuthentication`.
