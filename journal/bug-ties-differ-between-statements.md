# An archive and its DELETE selected different tied rows

Scripts: `scripts-8-ties-depend-on-columns-read` and `scripts-9-seeded-draw-changes-ties`. Found by a model that tested scripts.

- **Symptom.** `SELECT * ... ORDER BY day LIMIT n` and `DELETE ... IN (SELECT id ... ORDER BY day LIMIT n)` lost up to a quarter of a table.
- **Cause.** Ties were broken by the columns that remained after pruning, or by the row's key if a seeded draw was above them.
- **Fix.** `RepeatedOrderings` finds the limits and windows of a script that order one table by keys of the same types. All of them break ties by the row's key.
- **Rejected.** Using all columns needs columns that a subquery does not select, and shuffles them. Using the key everywhere makes every result depend on the layout of its files.
- **Cost.** Such scripts carry 8 more bytes per row below the ordering, and select other tied rows than before. The main job has one ordering, so its plan is unchanged. Separate jobs can still differ, as SQL permits.
- **Test.** `RepeatedTiesTest`.
