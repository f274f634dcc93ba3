# Erased messages stayed readable on the block device

- **Found by:** the tester who reviewed the code.
- **Symptom:** after the erase deadline, a search of an ext4 image found a deleted message and its session ID.
- **Cause:** only the WAL overwrote its bytes. All other files were unlinked.
- **Fix:** the node's filesystem keeps a handle of each removed or replaced file. Once the removal is durable and the last reader has closed it, it writes zeros and
  syncs them. That runs in the background, unless 16 files are waiting or the disk is nearly full. A file with another hard link is left alone.
- **Cost:** each removed file is written once more, at up to 256 KiB per millisecond, and takes two syncs. The effect on commit latency was not measured.
- **Limits:** a crash between the removal and the overwrite leaves the blocks. Copy-on-write filesystems and flash translation layers keep old blocks.
- **Test:** `TestRemovedFilesAreOverwritten`.
