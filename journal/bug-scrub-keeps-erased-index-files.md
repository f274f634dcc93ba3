# The scrub keeps erased index files on the disk, and status omits them

- **Found by:** the tester with the independent checker.
- **Symptom:** with 36 partitions and an erase deadline of 20 s, deleted session IDs and metadata stayed on the disks for up to 38 s. Status showed no
  pending erasure after 18 s.
- **Cause:** a step of the scan held its tree while its GETs waited for the node's pace. The files had left the directory, which counted as erased, but
  they are overwritten only after their last close.
- **Fix:** a step collects its extents, releases the tree, and only then reads. The erasure stays pending while any reader has a removed file open.
- **Cost:** 100 bytes per extent of a step.
- **Remaining:** a listing, an inspection of damage, a merge and a client's read still hold their tree. Status now reports that.
- **Option rejected:** a timeout for a step. With many partitions, no step would end within it.
- **Tests:** `TestScanReleasesItsTreeBeforeItsGets`, `TestErasureIsPendingWhileARemovedFileIsOpen`.
