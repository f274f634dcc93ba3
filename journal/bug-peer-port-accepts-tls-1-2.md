# The peer listener accepted TLS 1.2

- **Found by:** the tester who followed up earlier leads.
- **Symptom:** A peer handshake with TLS 1.2 succeeded, and each failed handshake wrote a log record.
- **Cause:** The peer listener shared the minimum version of the client listeners.
- **Fix:** It requires TLS 1.3. After ten records, failures are logged once per second.
- **Cost:** None: nodes have always offered only TLS 1.3.
- **Test:** `TestPeerListenerRequiresTLS13`
