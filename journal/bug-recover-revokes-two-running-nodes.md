# `recover` could revoke two running nodes beside release 0.3.0

- **Found by:** the tester of the core, by reading. The simulation showed the revocation, with a current map.
- **Symptom:** `recover` revoked two isolated, running nodes if its map showed no group with both. With an outdated map, they can be a quorum.
- **Cause:** a survivor of release 0.3.0 answers through the store without naming itself, so the command ignored that answer and relied on the map.
- **Fix:** it ignores such an answer only if one node is named.
- **Test:** `TestRecoverRefusesTwoNodesThatMayRun`.
- **Cost:** naming two lost nodes in one command requires upgraded survivors.
- **Limit:** two commands that each name one running node still revoke both.
