# Output manifests

**Problem.** The leader kept each output file, with the metrics of all its columns, in its heap and its log. In 0.3.0, 236,730 files
took 424 MB of log, 3,994 MiB of heap and a commit of 35 s. 60,000 files of 300 columns left the cluster without a leader.

**Decision.** A batch writes an Iceberg manifest whose entries inherit their sequence number, and reports a reference.

| Question | Chosen | Rejected, by reasoning only |
| --- | --- | --- |
| A manifest per batch is tiny | Concatenate their Avro blocks into 8 MiB manifests once per commit, without decoding. A retry writes only the manifest list | Listing them all costs every later reader one request per batch. Iceberg's merge decodes each entry. Reporting small batches inline needs two paths |
| Another writer takes the ids of a new spec | The same copy with another header | Failing the commit |
| Where a file's CRC32C is | In its name, which survives rewrites and expiry of manifests | A second object per batch; the manifest's header, which merging loses |
| Overwrites | A subclass of Iceberg's `BaseOverwriteFiles` adds whole manifests | `appendManifest` exists only for appends |

**Figures.** `benchmarks/scale/output_files.py`, one run each, all processes on 4 cores of a machine with a load of 45 to 75 on 32, and no start-up cache.

| Files, columns | Heap limit | Log | Commit | Slowest `SELECT 1` |
| --- | --- | --- | --- | --- |
| 179,632, 14 | 300 MiB | 1 MB | 4.7 s | 0.64 s |
| 237,000, 14, beside two other tests at a load over 100 | 300 MiB | 2 MB | 9.7 s | 1.3 s |
| 237,000, 14 | 300 MiB | 2 MB | 7.7 s | 0.93 s |
| 60,000, 300 | 1 GiB | 1 MB | 3.9 s | 0.82 s |

A standby held 22 MiB. The first run's leader reached 299 MiB after a young collection, while the check of the staged files still held their whole listing.
It now holds only names and sizes. Cleanup still holds a listing, and a partition overwrite or row-level statement its removed files without their metrics.
Overwriting all 237,000 files that way exhausted 300 MiB on both coordinators, so a full overwrite now streams its removals, and takes 2.4 s.

**Wrong guesses.** Workers need the table's location as its metadata spells it, or an `s3a` table gets `s3` paths. A table with an external data directory
takes its manifests along when it is moved, so its record keeps a hash of each file name, by which cleanup still finds failed attempts.

## Old metadata files

Expiry empties all but the last six `vN.metadata.json` with conditional writes. Deleting them would let a paused writer create one again.
For 2,000 snapshots (`snapshots.py`), 3,025 MB became 15.0 MB. Loading still lists the directory: probing forward from a cached version
would miss a gap that another engine has deleted, and another catalog's files.

## Snapshot ids

The entries first inherited their snapshot id too, as the specification allows. PyIceberg 0.11 stores an inherited id in the entry's status, and then cannot
delete or overwrite the file. Rewriting the manifests with each attempt's id would inflate and deflate all of them between loading the table and committing.
So the id is a hash of the job and the stage, which every batch knows. All attempts to publish then share it, and the name of the consistency record,
which was the id, is now random: a paused attempt would otherwise overwrite the record of the one that won.

## The check of the staged files

A commit checks its files before and after its decision. In a profile of 120,000 files on a loaded machine, the two checks took 11.4 of the leader's 14.6 CPU s:
2.3 s for the files' attributes, 5.1 s for the wrappers around each request, which read the mount's identity file before and after it, 2.0 s for normalizing URIs, and 2.0 s for decoding.
The identity file is now read once per 1,000 files, and each directory is normalized once. Both checks stay: the first lets a job fail without a decision, and the second catches a deletion during the decision.
Up to 50,000 files, the second check now verifies the manifests' checksums and reuses the decoded sizes. With 5,000 files on 98 servers, the leader had sent no request for 70 ms at that point; the change itself was not timed.
