# After all nodes change addresses, the cluster never serves again

- **Found by:** the tester of recorded histories.
- **Symptom:** three nodes moved to other addresses and back, and no group elected a leader.
- **Cause:** a peer's address came only from the first frame of its boot. Until the token exchange had ended, the outdated cluster map
  replaced it every 250 ms, and nothing corrected it. The map could not change without a quorum.
- **Fix:** every frame of the current boot sets the address, and other sources count only while no frames arrive. The frame that tries a
  reported address leaves at once, before the map can replace that address.
- **Cost:** one string comparison per frame.
- **Test:** `TestAddressInFramesOverridesOutdatedMap` in `internal/replication`.
