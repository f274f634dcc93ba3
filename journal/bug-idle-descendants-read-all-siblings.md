# Idle descendants of a partition read all their siblings' manifests

- **Found by:** the tester of scale.
- **Symptom:** an idle cluster with 128 descendants of one partition and an erase deadline of a minute made 1,700 reads per second.
- **Cause:** each search for shared damage listed all manifests of the cluster, and read those of all siblings.
- **Fix:** it lists only the ancestor's range. A manifest is immutable, so the node remembers the damage in the last one that it has read of each range.
- **Cost:** about 100 bytes per sibling and node.
- **Remaining:** each node still reads a busy sibling's newest manifest in each search: 16 times a day by default.
- **Option rejected:** an object that announces damage. Nodes of earlier releases would not write it.
- **Test:** `TestIdleDescendantsReadNoManifestAgain`.
