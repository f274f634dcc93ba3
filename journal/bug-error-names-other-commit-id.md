# An error gave one token the commit ID of another

- **Found by** the tester of the request pipeline.
- **Symptom:** behind gateways, the timeout of an HTTP commit quoted `retry with commit_id` of another tenant as its last error.
- **Cause:** the router kept a response's error as that of the partition, and quoted it for every waiting call. A node has one router for all tokens.
- **Fix:** a node's router keeps only the address and the code of a response for the partition, and quotes a call's own last error first. An SDK's router is unchanged.
- **Rejected:** comparing token names, because the holders of tickets share their token with the application.
- **Test:** `TestPartitionOfNodeKeepsNoTextOfAResponse`.
