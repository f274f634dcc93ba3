# The backlogs of many tokens exceeded the memory

- **Found by:** the tester of access control and resource bounds.
- **Symptom:** 96 tokens with valid commits took a node above 4 GiB within 5 s.
- **Cause:** A backlog was bounded only per token.
- **Fix:** In every queue, a token gets half of what the others leave of a total.
- **Cost:** Beside other backlogs, a token is refused earlier.
- **Test:** `TestBacklogsOfAllTokensAreBounded`
