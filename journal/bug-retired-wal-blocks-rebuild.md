# A retired WAL stayed on a full disk once its node led a partition

- **Found by:** the tester of disks and store outages.
- **Symptom:** A node with a damaged WAL stayed at 126% fill during a store outage, and its largest partition kept two copies.
- **Cause:** The check for two current voters needs the leader's last index, and asked only other nodes.
- **Fix:** The node also uses its own report for that index. Only voters on other nodes count.
- **Cost:** None.
- **Test:** `TestRetiredLogIsRemovedWhileItsNodeLeads`.
