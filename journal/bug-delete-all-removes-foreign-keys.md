# backup delete --all deleted foreign keys

- **Found by:** the tester of backups.
- **Symptom:** `catalog/database.dump` was deleted, and a foreign key under `leases/` failed every command.
- **Cause:** Every name under these prefixes counted as one of the repository.
- **Fix:** Catalog keys and lease names are parsed before any deletion.
- **Cost:** None.
- **Test:** `TestForeignKeysBesideLeasesAndCatalogStay`.
