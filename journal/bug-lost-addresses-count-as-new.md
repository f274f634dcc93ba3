# In a store outage, only one empty node could take the address of a lost node

- **Found by:** the tester of recovery.
- **Symptom:** after `recover`, the second empty node stayed unregistered until the store returned.
- **Cause:** the controller took an address for unrecorded unless a member occupied it, but the claim also lists the lost nodes.
- **Fix:** the controller uses the claim's rule: an address is recorded until its node has left.
- **Limit:** both nodes now join, but the survivor [promotes neither](bug-rollback-after-recover-serves-alone.md) before one write to the store.
  Without that write, a snapshot of the survivor could serve alone.
- **Test:** `TestEmptyNodesTakeAddressesOfLostNodesDuringStoreOutage`.
