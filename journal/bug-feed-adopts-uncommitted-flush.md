# The feed adopted an uncommitted flush

- **Found by** the tester of full disks. A blocked leader crashed after its last upload. The feed delivered two writes that never committed,
  and then skipped the two acknowledged commits that got their versions.
- **Cause.** Adoption, by the feed and by a restore, assumed that every flush has only committed writes. A blocked leader uploads uncommitted ones too.
- **Fix.** The index file of a memtable whose seal is unapplied has no trailer, and starts with a marker at which the scan for sessions ends.
  Readers neither adopt it nor report a lost manifest.
- **Test.** `TestReadersIgnoreUncommittedFlush`, and the planted bugs `adopt-uncommitted-flush` and `report-uncommitted-flush`.
- **Cost.** If such a flush is published and its manifest is lost, only the manifest's copy or a later flush shows that.
- **Rejected.** A flag in the trailer: a file whose last part is missing has none, and release 0.3.0 reads none.
