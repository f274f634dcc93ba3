# A restored cluster deleted the objects of an intact partition

- **Found by:** the tester of backups.
- **Symptom:** two adjacent partitions lost their manifests. After `init --restore --allow-missing-data`, the intact sibling of one got `data_loss`.
- **Cause:** the restore joins adjacent lost ranges, so the new range overlapped the sibling's parent without nesting. The search for
  orphans took that parent for a descendant, and consulted only its own manifest.
- **Fix:** the search consults every manifest that overlaps the writer. The `init/retained-*` marker also covers the ancestors of a lost range.
- **Cost:** those ancestors' objects are not erased until the operator deletes the marker. The restore's warning says so.
- **Test:** `TestRestoreOfAdjacentLostPartitionsKeepsSharedObjects`.
