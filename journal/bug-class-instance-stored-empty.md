# The TypeScript adapters stored a class instance as an empty object

- **Found by:** the tester of the clients.
- **Symptom:** An instance with private fields and `toJSON` lost its content.
- **Cause:** The adapters store own properties and ignore `toJSON`.
- **Fix:** An object with `toJSON` is refused. Other instances stay accepted, because they are stored as `JSON.stringify` stores
  them.
- **Cost:** The caller must convert such an object.
- **Test:** `sdk/typescript/test/adapter-writes.test.ts`: refuses an instance whose content only toJSON returns.
