# One unreadable object stopped a partition's erasure

- **Found by:** the tester of partial failures.
- **Symptom:** the store answered 500 to each GET of one data object. Deleted messages stayed in intact objects, and status named no key.
- **Cause:** only corrupt, truncated and missing objects counted as damage. Any other error failed the merge and the scrub.
- **Fix:** an object is unreadable after three GETs have ended in 500 or 403, each followed by a successful GET of an index file. Merges quarantine it, and status names it
  and its sessions. It is never released, because it may be the intact last copy.
- **Cost:** an erasure that may concern that object is overdue until it is readable or its sessions are deleted. Each merge of its run tries it once more.
- **Rejected, without a trial:** a probe of a missing key, which also succeeds while the store can decrypt no object.
- **Test:** `TestUnreadableObjectIsKeptAndStopsNoOtherErasure`.
