# A listing omits or repeats files

Found by a model that tested input files. Each query exited with 0 and had wrong rows.

| Script | Cause | Fix |
| --- | --- | --- |
| `files-1-non-utf8-directory-drops-rows` | The directory's name lost a byte in its URI, and a missing directory lists as empty | The store lists it as an object, as it does a broken link, and a table that selects it is refused |
| `files-2-glob-omits-broken-directory-link` | An inner glob segment ignored objects | `LinkedFiles` refuses each selected entry that cannot be reached |
| `files-8-linked-file-read-twice` | Duplicates were found by URI | They are found by real path. One file in two partitions is ambiguous, and refused |
| `files-9-listing-selects-other-files` | Java's glob differs from a shell's for `[^a]` and `**`; any `data/lineal-*` counted as a job's directory | The segment is translated, and only a generated job id is hidden |

The store does not throw for such a name, because one odd directory would then break every listing of its parent, a warehouse included.

Two leads were confirmed by tests and fixed too: `TABLE/data` as a plain table showed uncommitted files, and an empty S3 object hid the directory of its name.

The first fix merged all entries with one real path. A model that tested it showed that this drops rows where two daily files link to one
blob outside the table (`recheck-38-links-to-one-blob-lose-rows`). A link is now a duplicate only if the table also lists its target,
or a later link of its chain (`recheck-54-link-to-listed-link-is-read-twice`).

Cost: two calls of `realpath` per local file at planning.

Test: `LocalListingTest`, whose cases fail without their fix.
