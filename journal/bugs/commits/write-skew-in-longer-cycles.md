# Write skew in longer cycles between leaders

Left by [the first fix](write-skew.md), whose model listed these cases.

| Symptom | Cause | Fix |
| --- | --- | --- |
| Three runs that each read the next one's target all committed | Only the direct writers of an input were compared | `WriterGraph` follows their inputs too. Each step of a cycle is compared by files, and the last transaction to announce itself finds all others |
| A run committed after the reader of its target had dropped its input, or had moved its branch before another commit | No snapshot names such a transaction, and the next commit removes its marker | Cleanup moves its announcement to `metadata/_lineal-committed`, under the commit's sequence number. `DROP TABLE` keeps both directories |
| A hung input blocked the leader's other commits to the job's target | The check ran inside the attempt, which holds the table's lock | An attempt waits 3 s, and the next attempts only look for the result |

The job itself must wait for its input. Readers write nothing to a table, so only that input can show whether its writer has read the job's target.

| Option | Why not |
| --- | --- |
| Read the record of every commit to every input | One request per run of a frequent job. A first pass reads one record per set of read tables, and ends the check unless the tables form a cycle |
| Follow jobs that do not overlap | Such a cycle is real, but a long job would never commit beside a pipeline with feedback. The leader's guard has the same rule |
| A snapshot's time as the end of its job | Tried. The snapshot is staged before the check, so the test of three runs failed. The time of the outcome object is used |
| Count every archived announcement from the scanned sequence number on | Tried. Once the input was dropped again, the drop of an earlier table of its name refused the job. A drop or a procedure now counts only if it ended after the reader's submit |
| Wait for the inputs of other jobs too | A cluster without a route to them could never commit |
| Keep a procedure's marker in the table | Each commit would carry all earlier ones |

- **Cost.** For an unchanged input, as before. For a changed one, one more listing; if a reader of tables has changed it, also one record per set of read tables, and two listings and one load per table upstream. One small object stays for each drop or procedure of a job that has read another table. These are counts from the code, and were not timed.
- **Limits.** A cycle is missed if the job cannot read one of its tables. [Expired snapshots were handled later](write-skew-through-other-changes.md). [A leader's clock was corrected later](write-skew-under-a-fast-clock.md).
- **Test.** `StandaloneWriteSkewTest`.
