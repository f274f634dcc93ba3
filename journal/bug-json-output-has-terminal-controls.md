# With `--json`, C1 control characters reached the terminal

- **Found by:** the tester of clients.
- **Symptom:** U+009B in a message or in metadata was printed unescaped.
- **Cause:** JSON escapes only the C0 characters.
- **Fix:** on a terminal, U+007F to U+009F are written as escapes.
- **Cost:** none.
- **Test:** `TestJSONOnATerminalHasNoControlCharacters`.
