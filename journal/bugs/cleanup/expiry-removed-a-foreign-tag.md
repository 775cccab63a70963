# An expiry removed another engine's new tag

Found by a model tester.

- **Symptom.** Another engine tagged an old snapshot between an expiry's load and its REST request. The catalog removed the tag with the snapshot, and Lineal deleted its files.
- **Cause.** A request cannot exclude this. Each requirement names a reference or compares an id that a new tag leaves unchanged, and `remove-snapshots` drops dangling references without an error.
- **Fix.** The intent names the metadata file of its base. Before any deletion, `RemovedReferences` reads the versions that the metadata log has between that base and the removal. If the last one has a new reference to a removed snapshot, the snapshot is added again with its id and manifest list, and the reference with it. A resumed or concurrent expiry makes the same check, since it reads the same intents.
- **Details.** Only the latest intent for a snapshot counts, so a tag that a later job drops stays dropped. If the name is taken meanwhile, the reference gets the snapshot id as a suffix. The snapshot has a new time and sequence number, and no `lineal.*` summary.
- **Rejected.** The original sequence number needs a snapshot without a parent, and lowers the table's last number. Keeping all files whenever a version is unreadable would end expiry in a catalog that writes no metadata files.
- **Remaining.** The tag is absent for a few requests. After `clean_expired_metadata` has removed a schema or spec, the expiry only fails and keeps the files, while the log has its base. If the files are unreadable, or the log no longer has the base, the tag is still lost: the catalog's reply is then the same as after a concurrent change of a property that was undone.
- **Cost.** No request if the expiry directly follows its base and is the last commit, and usually one metadata file otherwise. Intents have the optional field `base_uri`.
- **Test.** `CatalogReplyTest.expiryRestoresTheReferencesOfAnotherEngine`; the rest is an expected failure in `RestExpiryTest`.

## Why the tag cannot be kept without the earlier versions

Before the request, the tag does not exist, so no `assert-ref-snapshot-id` can name it, and the other requirements compare a UUID or an id of a schema, field, spec or sort order. After the request, the only place that had the tag's name is the version between the two commits. A catalog that serves no earlier version thus gives the same replies with and without the tag.
