# A rejected manifest made an older copy pass in the next failover

- **Found by:** a tester of the fixes for store failovers.
- **Symptom:** one failover sent a manifest's PUT to an older copy. In a second one all partitions flushed into that copy, and the bucket
  then had none of 100 commits. Release 0.3 has no such check, and flushes into the copy too.
- **Cause:** the check accepted the exact key of the node's last publication alone, and examined no other partition.
- **Fix:** a write counts only if, after its PUTs, the bucket shows the previous publications and then the written keys.
  - A publication is a manifest and a second object: the index file of its newest run, or the manifest copy, which now follows the check.
    Either suffices, so a lost index file stops no flush. A successor without runs fails beside an outdated manifest copy.
  - The check includes the partition's own last publication.
  - A manifest is read after the check. Before, a failback directly after its PUT let `flush` succeed without it.
- **Cost:** a check has up to four concurrent GETs instead of one, and two instead of one for another node's manifest. A publication has one
  more GET, and one more round trip.
- **Remaining:** a copy passes if it has the required manifests and their newest runs, whatever it lacks of other partitions. A required
  manifest without runs needs no second object. An endpoint that alternates between the calls of one check can pass it too.
- **Tests:** `TestRejectedManifestDoesNotMakeAnOlderCopyCurrentInTheNextFailover`, `TestFailbackAfterManifestPutRepeatsThePublication`,
  `TestPublicationRequiresAManifestAndASecondObject`.
