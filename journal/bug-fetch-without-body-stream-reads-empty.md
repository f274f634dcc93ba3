# Without `response.body`, every success was decoded as empty

- **Found by:** the tester who followed reports about similar SDKs.
- **Symptom:** with the `fetch` of a polyfill, existing sessions were missing and commits had version 0.
- **Cause:** an absent stream counted as an empty body, which is a valid protobuf message.
- **Fix:** such a response is read with `arrayBuffer`.
- **Cost:** none. Event streams cannot work there, so a watch of a session uses long polls, and one of a prefix fails.
- **Tests:** "reads a response that has no body stream".
