# A watch accepts the cursor of an unrelated cluster (open)

- **Found by:** the tester of known limits.
- **Symptom:** a watch that resumed on another cluster skipped two messages without an error.
- **Cause:** a cursor names no cluster, and every cluster's versions start at 1.
- **Failed attempt:** a random first version, drawn as for a restore. The change feed then sees a gap in the versions of
  every new cluster, and `TestFeedFollowsTheClusterThroughSplitKillsAndErasure` fails. The collector also takes a history
  version for a restore. Both would need a separate first version in the manifest.
- **Not tried:** a cluster ID in the cursor. Nodes of 0.3.0 refuse such a cursor, so it needs a gate for rolling upgrades.
