# Under a 0.3.0 leader, a continuously written session delays a prefix delete (open)

- **Found by:** the tester of the frameworks.
- **Symptom:** during a rolling upgrade, the delete is slow or times out. It deletes nothing wrongly, and depends on timing.
- **Cause:** that leader ignores `ignores_appends`, so each append between the read and the conditional delete causes a retry.
- **Why the current side cannot fix it:** the exact version is the only condition that the leader evaluates. A delete without it, or
  with a guessed later version, can remove a history that was created after the operation's start. To refuse prefix deletes during
  the upgrade would also fail those that now succeed. The delay ends when an upgraded node leads the partition.
