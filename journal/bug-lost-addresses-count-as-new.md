# In a store outage, only one empty node could take the address of a lost node

- **Found by:** the tester of recovery.
- **Symptom:** after `recover`, the second empty node stayed unregistered until the store returned.
- **Cause:** the controller took an address for unrecorded unless a member occupied it, but the claim also lists the lost nodes.
- **Fix:** the controller uses the claim's rule: an address is recorded until its node has left.
- **Test:** `TestEmptyNodesTakeAddressesOfLostNodesDuringStoreOutage`.
