# CSV detection and the tokenizer

This replaces the sections "Detection", "Decimal separators" and "Rows that are not data" of [text-formats.md](text-formats.md) where they differ.

## Problem

Release 0.2.0 ranked the readings of a file and took the best. A review found eight inputs that ended with exit code 0 and wrong rows:
Spark's output without headers lost one row per file, two quotes in a TSV merged three rows, `101,205` became 101205, and so on. Each earlier
fix had added a rule, and each rule had produced a new misread.

## Options

| Option | Outcome |
| --- | --- |
| No detection: commas, no header, strings, as in Spark | Not built. It reads a header as a row and a file with semicolons as one column, without an error |
| Require `header` and `delimiter` always | Not built. It refuses the commonest file, names above typed columns |
| Equal first rows in several files prove a header | Rejected. Daily copies of one headerless table, or sorted rows with few distinct values, have them too |
| One escape character for the table, from any sampled file | Rejected. It changes `\\` in a file from another writer |
| **Enumerate the readings, and fail unless exactly one is plausible** | Chosen |

`CsvPreview` parses the first rows under one dialect, `DialectDetector` keeps the plausible dialects, and `HeaderRule` has three outcomes, of which
"ambiguous" is the default. Two questions that the first rows cannot settle are deferred to the value that depends on them: a backslash sequence
when both escape characters fit, and a quoted value in a TSV whose lines are also valid without quoting. So most files never need the answer.

Removed: the ranking by consistency, the evidence that one column gave about another's decimal separator, the convention that `"1,234"` is a number,
the deferred check of day and month order, and the second parse of a file to see whether `Total` recurs.

**The code did not become much smaller.** The aim was a fraction of the 1,214 lines; the same responsibilities now take about 1,160. Titles, trimming, spelled dates,
decimal commas, totals and sampling all had to stay for ordinary files. Only dropping one of those features would shorten it much.

Two principles that would delete more were considered, and not built. Detecting once per table would remove the per-file header check, which is what stops a headerless file
outside the sample from losing its first row. Taking the delimiter from the first line alone would remove the enumeration, but refuse every file with a title.

Guesses that remain, because the other reading has the bytes of an ordinary file: a first row of data with words in all its numeric columns is a header;
a header with numbers above numbers is data, unless they are years, dates or 0, 1, 2.

Two earlier guesses are now refusals. `1,5` between semicolons was a number, because spreadsheets use that delimiter with decimal commas; but the
delimiter says nothing about one column, which may hold lists. A blank line in a file of one column was skipped; but DuckDB writes a NULL that way, and people
leave such lines as padding. To count blank lines, the tokenizer now takes CRLF as one line break.

## Round trips

Two seeds gave 120 tables of 1 to 5,000 rows, whose strings have quotes, backslashes, delimiters, line feeds and NULLs. A fifth have only strings. Each writer saved each table with
its defaults as CSV and TSV, with and without a header. The rows and types were compared with a Parquet copy.

| Writer | Without options: equal | Refused | Misread | With `header`, `delimiter`, `quote` and `escape`: equal |
| --- | --- | --- | --- | --- |
| Spark 4.3.0 | 372 | 108 | 0 | 480 of 480 |
| DuckDB 1.5.1 | 365 | 115 | 0 | 480 of 480 |
| pandas 3.0.6, `index=False` | 380 | 100 | 0 | 480 of 480 |
| Polars 1.44.2 | 380 | 100 | 0 | 480 of 480 |

Of the 423 refusals, 384 are the tables of strings. The others are 16 for `delimiter`, 15 for `quote` (DuckDB also quotes values with `#`) and 8 for `escape`.
`CsvRoundTripTest` keeps a seeded part with DuckDB as the writer.

Five samples (three CSV, one TSV, one JSON Lines) were also rewritten in 314 ways, as people and spreadsheets save them, and read with `SELECT *`.
The last three groups are model-labelled.

| Result | Variants |
| --- | --- |
| Equal | 202 |
| Refused, with the cause | 39 |
| Changed on purpose, and read as changed | 29 |
| Printed as typed, such as `12.0`; `(15.75)` or `$5` makes its column a `STRING` | 31 |
| Another column order, an extra column, or spaces around a string, all as in the file | 13 |

After `1,5` and blank lines became refusals, four new samples (three CSV, one of them with one column, and one TSV) were rewritten in 213 ways. Of these, 98 were equal, 34 were refused with the cause,
47 were changed on purpose, and 34 gave the text as typed or the columns as in the file. Two of those 34 count as misreads (model-labelled). One kept the spaces after delimiters because a quoted value had none,
which is fixed. In the other, a line of units `-` below the header of a single column is read as data, which has the same bytes. Three refusals are the price of the rule for one column:
blank lines that were only padding.

## Cost of detection

Thread CPU time in ns per row of a whole scan, on realistic clicks of 435 bytes and a busy machine. Each figure is the median of 9 passes, in three alternating runs.

| Input | 0.2.0 | First version | With a probe of 40 rows |
| --- | --- | --- | --- |
| 100 files of 1,000 rows, with a header | 2779, 2671, 3000 | 4542, 4825, 4972 | 2216, 2191, 2285 |
| The same without a header | 3114, 2762, 2525 | 5865, 5899, 5742 | 3641, 3502, 3757 |
| One file of 600,000 rows | 651, 617, 732 | 684, 634, 629 | 699, 668, 662 |

The first version parsed 2,000 rows under 16 dialects. Files without a header still cost more than before, because each is checked for one.

## Tokenizer against libraries

Each parser read the same 600,000 clicks (261 MB, 10 columns) from the page cache, validated UTF-8, and copied the selected fields into a UTF-8 buffer, as a column needs them.
All four gave the same number of bytes. FastCSV used a callback on its character buffer and Jackson its streaming parser, so neither created strings for ASCII; univocity used its column selection.
Thread CPU time in ns per row on JDK 25 and a busy machine: the median and range of 7 alternating passes, after 2 for warm-up.

| Parser | 10 columns | 2 columns | All quoted, 10 columns | All quoted, 2 columns |
| --- | --- | --- | --- | --- |
| **`CsvTokenizer`** | 455 (317 to 507) | 305 (268 to 344) | 386 (332 to 580) | 355 (278 to 424) |
| FastCSV 4.4.1 | 876 (623 to 1084) | 570 (433 to 631) | 721 (647 to 1194) | 629 (436 to 696) |
| univocity 2.9.1 | 1079 (761 to 1182) | 486 (452 to 696) | 822 (736 to 1415) | 574 (465 to 802) |
| Jackson CSV 3.3.1 | 1457 (1100 to 1631) | 1032 (802 to 1102) | 1160 (1094 to 1544) | 986 (801 to 1248) |

The best library takes 1.6 to 1.9 times as long, and its fastest pass is slower than our slowest in all four cases. The libraries decode to UTF-16 and examine one character
at a time, where ours searches eight bytes at a time and yields the byte offsets that splitting needs. Its 180 lines stay.
