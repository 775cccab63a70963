# CSV and JSON Lines

## Splitting CSV with quoted line breaks

A task starts at an arbitrary byte, and the next line break may be inside a quoted value. A wrong
guess loses rows or invents them.

| Option | Why not |
| --- | --- |
| Assume no line breaks in quotes, as Spark does by default | Misreads such files without an error |
| One task per file | Gives up parallelism for every file, for the sake of a few |
| Count quotes from the start of the file | Quadratic, or an extra stage; and wrong for `5" disk` in an unquoted value |
| Guess from the following text alone | Nearly always right, but silently wrong when a value contains CSV |

We guess and verify. A batch parses the next 128 KiB twice, assuming that it starts outside and inside
quotes. A wrong field count or text after a closing quote usually contradicts one assumption. If that
does not decide it, the batch parses from the start of the file. The previous batch reaches the same
boundary by parsing, computes the same guess, and fails the job if the two differ. The first batch is
right by construction, so by induction a job that reads all its input reads each row once.

We first planned no verification, only a limit on the length of quoted values. That has a hole: a
malformed row just after a boundary contradicts the true assumption, and the false one then skips it.
A reader that stops early, under `LIMIT`, first did not verify; it now parses the rest of its batch
(see [spark-compatibility.md](spark-compatibility.md)).

## Detection

Each batch detects the dialect and header from the same first 512 KiB of its file, so files of one
table may differ and the plan carries no state per file. Types and date formats need several files,
so they are fixed at planning and travel as options.

Mistakes that tests found:

- Types were tried in order, so `1,234` in a file with semicolons became the integer 1234 before its
  reading as 1.234 was considered. Ambiguity is now checked on the widest numeric type.
- `""` was an empty string, so a file that quotes every field gave another result than a clean one.
  It is now NULL, as in Spark, unless `null_value` is set.
- A spreadsheet's row of totals was read as data, which doubles every sum. It is now an error.

The parsers of `CAST` were too lenient to reuse unchanged: they read `2024` as a date, drop the time
of a `DATE` and round `1.5` to a whole decimal. With an inferred schema that would change values
outside the sample silently, so text files reject those.

The JDK's gzip stream ends without an error at a damaged header of a second member, which would drop
the rest of a concatenated log. We check that it consumed the whole file.

## Speed

Both readers search eight bytes at a time and parse values from the input buffer straight into
columns. CSV first records the field ranges of up to 4,096 rows and then converts column by column.
JSON predicts each key from the previous one, and compares bytes instead of looking the key up.

2 million clicks with all 10 columns, on one core of a VM at a load of 20 to 30, warm passes:

| Input | Text, MB | s |
| --- | --- | --- |
| CSV | 404 | 0.66 to 1.01 |
| CSV, zstd | 404 | 1.24 to 1.70 |
| CSV, gzip | 404 | 1.65 to 2.08 |
| JSON Lines | 670 | 0.70 to 0.97 |

Converting eight digits at a time, and booleans without a `String`, took CSV from 0.71 s to 0.66 s.
On JSON the difference was within the noise. We did not build a variant on Jackson: it decodes strings
to UTF-16, which our columns would have to encode again.

## Decimal separators

Every file without semicolons was taken to have a decimal point, so `1,234` between tabs became 1234. A column of zip codes also counted as
evidence of a point, only because `01067` does not fit the comma's syntax, and a comma won if two columns disagreed.

| Option for tabs and bars | Outcome |
| --- | --- |
| Treat them as semicolons | The list `1,10` becomes 1.1, and a clean file of `%.3f` values such as `48.137` is refused |
| Refuse only `1,234` | `1.200` beside `980` stays wrong by a factor of 1,000 |
| **Refuse both, unless every value of the column has a point** | Chosen |

The choice keeps two conventions, which `docs/reference/formats.md` states: `"1,234"` between commas is 1234, and outside files with semicolons `12.500`
is 12.5 if every value of its column has a point and no column has decimal commas. Such a column of grouped integers has the same bytes as a clean one.

## Rows that are not data

The checks for a row of totals and a repeated header ran on the sample. So they missed the end of any large compressed file, every file
that was not sampled, and all declared schemas, which we recommend for recurring jobs. `RowChecker` now sees every group of rows in
the sampler and in the scan. It only fails: dropping a row could lose a real `Total`.

A label that recurs is a category, which a batch cannot know from its own split. Rather than share state among batches, the one that
finds a label in what may be the last row parses the file again from its start. Other files pay one test per group.

The header test runs on each row. With 500,000 rows of 6 columns, in 100 passes that alternate with `check_rows=false`, on a loaded machine:

| Filter before a row is decoded | Slowdown of the best pass | Of the median |
| --- | --- | --- |
| Compare the last column with its name | 6.3%, 4.2% | 4.4%, 4.3% |
| **Compare its last byte first** | 0.9%, -0.3%, 1.8% | 0.4%, 2.1%, 1.5% |

`FormatBenchmark.readCsv` could not resolve this on that machine: unchanged code took from 220 to 464 ns per row.

Rewriting four samples in 246 ways showed one more row that was read as data: a second line of names or units. It is checked on the whole sample,
because 50 rows of each of 1,000 files would often have a lone `unknown` in the first. Reading the header rules for it showed the opposite
fault: `1,NaN` above `2,2`, or `Rome,n/a,` below a header without the trailing comma, was taken for the header, and the row was lost.
