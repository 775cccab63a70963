# An empty mount point counted as an empty namespace

- **Found by** a model tester.
- **Symptom.** `WAREHOUSE/sales` was a recorded mount point without its mount. A backup exited with 0 and omitted it. `DROP TABLE IF EXISTS`, `DROP VIEW IF EXISTS` and `CREATE OR REPLACE VIEW` succeeded there and vanished with the next mount, and `DROP NAMESPACE CASCADE` deleted the mount point. By the code, a restore wrote below a recorded mount point too.
- **Cause.** Only a table that a job writes was checked against the mount records, and a catalog update pinned only the warehouse's own volume.
- **Fix.** `MissingMounts` combines the records, fstab and the process's mounts. Each name in a directory warehouse, each table that is not found, each directory that a backup lists, its output, and each root of a restore is checked. A catalog update pins the volumes of the namespaces that it changes, which covers an unmount after the submit.
- **Wrong guess.** The first version also refused `CREATE VIEW shop.v` while `shop/sales` was unmounted, because `shop` exists only if it has an entry. A missing mount now counts as one. `SHOW TABLES IN shop` is still refused, since the mount may be a table.
- **Rejected.** Checking only empty directories would miss a mount point with a stray file.
- **Limit.** A backup's user has only its own records, so another user needs the mount in fstab or in a unit.
- **Cost.** One read of the mount table and a lookup per level for each name, and for each directory of a backup outside a job's; not timed.
- **Tests.** `BackupFilesTest.missingMount*` and `viewPinsTheVolumeOfItsNamespace`.
