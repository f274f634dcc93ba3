# Paused nodes that resumed during `recover` acknowledged commits that it dropped

- **Found by:** the reviewer of the membership fixes.
- **Symptom:** two named nodes resumed between the command's last check and their revocation. They reached the store but not the survivor,
  and acknowledged commits until they next read their records.
- **Cause:** only a starting node read the request of `recover`. One that resumed read just its revocation, which did not exist yet.
- **Fix:** a node that resumes also reads the request, before its revocation. If that names it, it answers and takes no part in Raft until
  the request is gone.
- **Rejected:** another check after the revocation, which cannot be undone.
- **Cost:** one more GET after a pause of 4 s, beside that of the owner. After an interrupted `recover`, such a node resumes 30 s later, once.
- **Limit:** the wait ends after 30 s; see [the delayed revocation](bug-delayed-revocation-reaches-running-nodes.md).
- **Test:** `TestNodesThatResumeDuringRecoverLoseNoCommit`.
