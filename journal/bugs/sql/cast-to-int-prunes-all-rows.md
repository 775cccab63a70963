# A filter on `CAST(timestamp AS INT)` pruned every file

Found by a model tester (`plans-1`). A self-overwrite with that filter emptied its table.

**Cause.** `PruningRanges` accepted any call of type `INT`, for `year`, and then took every cast for one between dates and timestamps. Seconds were compared with microseconds.

**Fix.** A cast implies a range only between the three temporal types. The conversion to local time lists its types and throws for any other, where it had a default.

**Test.** `PruningDifferentialTest` compares a filter with `count_if` for 11 columns, their partition transforms, 37 conversions and random pairs of those. It takes 25 s on a loaded machine. `-Dlineal.first_seed` selects other constants and pairs.
