# An idle TypeScript client never found nodes that had moved

- **Found by:** the tester of the SDKs.
- **Symptom:** every call with a 2 s timeout failed at the same silent address.
- **Cause:** the handshake failed after its call had ended, so nothing counted the failure.
- **Fix:** such a handshake counts as a failure of the partitions whose calls waited for it.
- **Cost:** none.
- **Test:** "counts a handshake that fails after its call has timed out" in `handshake.test.ts`.
