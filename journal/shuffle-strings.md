# Strings in the shuffle

## Problem

A click row has 25 bytes of numbers that are close to incompressible, and a URL of 43 bytes. The
main job shuffles 190 million such rows, and its budget of 8.5 GB leaves about 15 bytes per URL. On
a small VM a byte on the network costs about 10 ns of CPU time, so bytes matter even more than the
time to compress them. Other jobs have identifiers, free text and JSON.

## Measurements

One core, best of repeated passes over 16,384 strings. LZ4 and zstd compress pages of 1,024 strings.
Each cell is bytes per string, then nanoseconds per string to compress and to decompress. Lengths are
stored separately in all cases and not counted.

| Data | Plain | Symbol table | LZ4 | zstd -3 | zstd 1 |
| --- | --- | --- | --- | --- | --- |
| URL of the main job | 43.0 | 6.6, 63, 13 | 9.2, 36, 5 | 8.0, 64, 17 | 5.5, 63, 19 |
| User agent | 67.3 | 6.9, 41, 14 | 4.5, 16, 4 | 3.5, 36, 13 | 2.7, 43, 15 |
| UUID | 36.0 | 19.8, 114, 43 | 34.0, 87, 7 | 36.0, 7, 1 | 18.5, 39, 17 |
| Eight English words | 50.7 | 23.0, 221, 56 | 26.5, 137, 20 | 24.3, 223, 47 | 18.1, 247, 50 |
| JSON event | 205.7 | 47.2, 368, 114 | 44.1, 218, 44 | 38.6, 270, 88 | 26.1, 325, 112 |

The table leaves out three costs of page compression. The writer buffers the plain strings, so its
runs are shorter. It gathers them in partition order, with a cache miss per string (27 ns measured,
for strings a fifth as long). And pages shrink to 48 rows on large clusters, where a page compressor
has little context. A symbol table compresses each string on arrival, while it is in the cache, and
its ratio does not depend on the page size.

## Decision

Each run chooses per column:

1. A dictionary, while the distinct values are few. Readers merge the dictionaries of all runs, so
   operators get one dictionary for a whole batch.
2. A [pattern](#patterns), if 96% of the sample match one.
3. A symbol table, if it codes the sample in at most 14 bytes per string. The codes then fit in two
   words and are sorted like numbers. The sample is the dictionary that just overflowed.
4. Otherwise zstd 1 per page. It beats the symbol table on size for all three such data sets, and
   on time for two. LZ4 is 40% faster on text, but its output is 46 to 84% larger.

## What was tried

`ShuffleBenchmark`, per click row, on a machine shared with other work; differences under 15% are noise.

| Change | Result |
| --- | --- |
| First version: 8-byte symbols, sort references, gather the strings | 34.4 bytes; write 180 ns, of which the gather 27 |
| A prefetching pass before the gather | No gain: the pass cost as much as the gather, which did not get faster. Removed |
| Codes of up to 15 bytes inline in two words | The gather disappears; one more word to scatter costs about 3 ns |
| Symbols of up to 16 bytes, not FSST's 8 | 34.4 to 32.6 bytes per row |
| Advance 256 strings by one symbol per pass, without branches | 50 against 57 ns on one thread, 73 against 76 ns on 32. Removed as not worth its code |
| Select between long and short matches without a branch | 76 to 103 ns. Removed |
| Reserve codes for the sample's common prefix, and compare it directly | 81 to 66 ns and 6.6 to 6.0 bytes per URL, alternating in one process. The first table predates this |
| Rank candidate symbols by codes saved, not bytes covered; more training rounds | Up to 39% larger, or no change, on six data sets. Removed |
| Transparent huge pages | No measurable change in this benchmark |

The wrong guess was that the encoder is bound by the latency of its dependent lookups. Removing the
dependency doubled the instruction count, and the core had no spare issue slots for that. A second
guess, that the virtual machine disables speculative store bypass, was refuted by a small test: a
loop with data-dependent store addresses ran only 24% slower than one without.

## Patterns

The symbol table still took 78 ns per URL in the job, and no variant of its loop was much faster. Most of its lookups code
digits. Strings that a program formats, such as identifiers, paths, addresses and dates, are often the same text around
a few numbers, so a run now looks for such a pattern in its sample first. Comparing the text and parsing up to 7 digits
at once needs no table and no unpredictable branch, and the numbers are bit-packed like any other. A leading 1 preserves
leading zeros, for about one bit per field. A string that does not match is stored plain, and with zstd if there are many.

| Measurement | Symbol table | Pattern |
| --- | --- | --- |
| Bytes per click row in `ShuffleBenchmark` | 31.7 | 30.3 |
| Shuffled bytes of `long_string_keys.sql`, 25 million clicks | 607 MB | 416 MB |
| Shuffled bytes of `distinct_counts.sql` | 508 MB | 462 MB |

The times are in [shuffle-memory-traffic.md](shuffle-memory-traffic.md). Reading was 18% slower at first, and as fast as
before once C2 vectorized the conversion to digits and the loop over a pattern's parts had no range checks.

This helps only a column with one dominant pattern. The benchmarks' URLs and user agents are generated from one each;
those of real traffic mostly are not, and keep the symbol table or zstd. A field takes the bits of its page's largest value,
so one with mostly short and a few long numbers can be larger than its symbols. That case was not measured.

## Hundreds of columns

Shuffling and writing 40,000 rows of 600 columns, half of them MD5 digests, took 292 CPU s on 20 cores under the profiler. Each of the 80 tasks has only 500 rows, so the
costs per column and run dominate: the search for a pattern had 17% of the Java samples, other work on the abandoned dictionaries 9%, and the Parquet reader's memory check, which
visits every column for every page, 6%. Nothing was changed.

## Realistic identifiers

Realistic logs refuted the decision above. No URL matched a pattern, and UUIDs and digests fitted neither the digit fields nor the symbol table, so they went
through zstd. After [late materialization](late-materialization.md) removed the URLs, the identifiers still cost 9 CPU s to gather, a cache miss each, and 11 s to create a
zstd context for every chunk.

One codec now replaces the symbol table and the digit fields. A sample says which bits of each position vary, hexadecimal letters are moved next to the digits, and
`Long.compress` packs eight bytes at a time. A string matches only if unpacking restores it. The fields are sorted like numbers, so nothing is gathered.

| 26 million clicks, loaded machine, one run each | zstd | Variable bits |
| --- | --- | --- |
| CPU s of the deduplication, the join and the outer join | 53 | 33 |
| Bytes of the first two shuffles, MB | 2,636 | 2,544 |

About half of that gain is the context, which is now reused for all strings.

| Attempt | Result |
| --- | --- |
| Constants of the packing loops in locals | 3.6 s before and after. Reverted |
| The pattern for every column that it shrinks at all | The simple data's URLs took about 19 bytes instead of 6, because the text shifts behind a number of varying length. Its shuffles grew by 42%: no slower on one machine, but about 9% of the job on one-core VMs. On a slow link, zstd is now preferred where it halves the pattern's size; that was not measured on VMs |

Numbers of varying length have since become parts of the pattern: see [shuffle-vector-loops.md](shuffle-vector-loops.md).
