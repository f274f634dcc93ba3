# A slow search for orphans deletes objects of the history window

- **Found by:** reading `findOwnOrphans`. A unit test reproduces it; it was not seen in a running cluster.
- **Symptom:** the state at a time within the window lacks an index file. The current state is intact.
- **Cause:** a search that starts without an earlier kept manifest commits a fence, and then compares its candidates with the newest tree
  alone. A flush that had finished at the start can be published, merged and moved to the history before that comparison.
- **Fix:** with a history window, the search lists no own key if the flushed index or the index files have changed since its start. The
  next search finds a kept manifest, and applies the usual rule.
- **Other option:** always deferring the keys is simpler, but keeps an idle partition's orphans for one more window.
- **Test:** `compaction`: `TestSlowSearchKeepsObjectsThatEnterTheHistoryMeanwhile`, with the planted bug `collect-newly-kept-object-as-orphan`.
