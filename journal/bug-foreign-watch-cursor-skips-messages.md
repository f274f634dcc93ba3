# A watch accepted the cursor of an unrelated cluster

- **Found by:** the tester of known limits.
- **Symptom:** a watch that resumed on another cluster skipped two messages without an error.
- **Cause:** a cursor named no cluster, and every cluster's versions start at 1.
- **Fix:** each page has the cluster ID, a cursor ends with it, and all three SDKs report another ID as a changed history.
  Nodes of 0.3.0 refuse such a cursor, so pages have the ID only from format version 4, which the map stores once every node
  has reported it. The peers' entry versions would not suffice: a node does not know those of all nodes.
- **Cost:** 9 bytes per page. SDKs of 0.3.0 refuse the longer cursor. The check needs both IDs, so it does not cover an earlier
  cursor, a bare `rewrite_version`, or a cluster that still has older nodes.
- **Tests:** `TestWatchRefusesCursorOfAnotherCluster`, `TestOnlyTheSameClusterContinuesACursor`, and one in each other SDK.
- **Failed attempt:** a random first version, drawn as for a restore. The change feed then sees a gap in the versions of
  every new cluster, and `TestFeedFollowsTheClusterThroughSplitKillsAndErasure` fails. The collector also takes a history
  version for a restore. Both would need a separate first version in the manifest.
