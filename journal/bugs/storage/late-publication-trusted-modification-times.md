# A late publication trusted modification times, and a next leader checked nothing

**Found by** a model tester, as the remainder of [an earlier fix](late-publication-deleted-later-files.md).

**How it showed.** A file that was moved into the directory of a failed job's export kept its time of 2020, and the late publication deleted it. A cluster's next leader deleted any file that had arrived since the decision.
After a restore on S3 every file had the time of its copy, so a failed job's export could stay staged.

**Cause.** Nothing recorded which files preceded the decision, and only ended jobs and killed runs compared times.

**Fix.** Directly before the decision, `ReplaceableFiles` stores a fingerprint of each file in the staging table. After any interruption, the publication is refused while it would delete another file.

- A part of the record is written only if the transaction was undecided after its listing. The record is the union of its parts, so a paused leader adds no later file, and a next leader that decides adds those of the outage.
- An earlier export of the same staging table can reveal its files after the decision. Each publisher therefore first writes a start marker with the ID of its file names. The snapshot's parent, which the earlier fix used, names only one of them.
- If a publisher dies between `_SUCCESS` and its marker, a consumer can add a file. An export that has all of its files and `_SUCCESS` then counts as published, instead of failing its job.
- A job that 0.4.0 has decided has no record, and still compares times.

| Option | Result |
| --- | --- |
| Publish, and keep the later files | Rejected by reasoning: after another tool's overwrite, both jobs' files would be below one `_SUCCESS` |
| Also check a job that nothing has interrupted | Rejected by reasoning: a consumer's marker file in that moment would fail a job after its tables' commit, which 0.4.0 runs |
| The store's version as the fingerprint | Rejected by reasoning: a restore changes a local file's change time, and the ETag of an export's multipart upload |
| The record beside `data` and `metadata` | Failed 15 tests: a directory with another entry cannot become a table |

**Cost.** An overwrite lists its directory once more, and writes 8 bytes per file, 128 KiB at a time. A late check holds about 2^20 fingerprints, and lists the directory once for each such share. Each publication writes one more empty object. Times were not measured.

**Remains.** A file that arrives between the check and the exchange of a local directory is deleted, as is one that arrives while an uninterrupted job publishes. A restore changes the ETag of another tool's multipart upload, so that export stays staged.

**Tests.** `DecidedExportTest`, `LateExportTest`, `ReplaceableFilesTest` and `RandomExportTest.exportsOfInterruptedJobsNeverMix`.
