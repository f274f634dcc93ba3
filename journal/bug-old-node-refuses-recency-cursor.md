# The upgrade step for cursors omitted nodes of 0.3.0

- **Found by:** the tester of network links, as a lead.
- **Symptom:** In a mixed cluster, the HTTP API of a 0.3.0 node refused the cursor of a list by recency from the new Go SDK.
- **Cause:** All three SDKs build that cursor, with a marker of its order that 0.3.0 does not accept. They remove the marker
  before a request, so only a cursor that a program passes to the HTTP API is affected.
- **Resolution:** The code is unchanged, and the result is an error. The upgrade step now says to upgrade the nodes first.
