# In an upgrade, an event stream of a missing session could not reconnect

- **Found by:** the tester of the frameworks.
- **Symptom:** A node of 0.3.0 answered the cursor from an upgraded node with status 400.
- **Cause:** The cursor of a missing session was sent before all nodes accepted it.
- **Fix:** A node omits it while one of its peers runs an older release.
- **Cost:** Until then, a reconnect does not detect that the new session was trimmed. A stream with `last_count` still gets the
  cursor, because the error is better than skipped messages. So does one on a node that has no older node as a peer.
- **Test:** `TestEventStreamInAnUpgradeOmitsCursorOfMissingSession`.
