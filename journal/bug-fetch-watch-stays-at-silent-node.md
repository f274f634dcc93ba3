# Over `fetch`, a watch returned to the node whose stream was silent

- **Found by:** the tester of the clients.
- **Symptom:** a paused node delayed a watch by 47 s instead of 25 s.
- **Cause:** only a failed request changed the endpoint.
- **Fix:** a stream that breaks or falls silent after its first input does so too.
- **Cost:** none.
- **Tests:** "continues a watch at another node after its stream was silent".
