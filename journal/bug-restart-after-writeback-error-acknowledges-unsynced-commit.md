# A restart after a writeback error acknowledged an unsynced commit

- **Found by:** the tester of the core.
- **Symptom:** On a filesystem without direct I/O, a node exited for a failed sync and was restarted. It then counted as the second copy of
  a commit that its disk lacked.
- **Cause:** Linux marks the pages of a failed writeback as clean and keeps them. Recovery synced without an error, and read them. Linux
  also reports such an error to only one of several concurrent syncs.
- **Fix:** Without direct I/O, opening a WAL file drops its cached pages, its syncs run one at a time, and all fail after the first failure.
  macOS has no call that drops the pages.
- **Cost:** Without direct I/O, slow syncs no longer overlap, and a start reads the WAL from the device.
- **Test:** `TestBufferedFileIgnoresThePagesOfAnEarlierProcess`, `TestEverySyncFailsAfterAWritebackError`.
