# A wildcard certificate had admin rights

- **Found by:** the tester who followed up earlier leads.
- **Symptom:** The holder of a certificate for `*.qcommit.internal` read and deleted any session.
- **Cause:** `VerifyHostname` matches wildcards.
- **Fix:** Clients, peers in both directions and `node.crt` itself need the literal name.
- **Cost:** A node whose own certificate has only the wildcard no longer starts.
- **Test:** `TestWildcardCertificateIsNotANode`
