# Expression evaluation

## Problem

Expressions must give Spark's ANSI results, raise no error for a row that does not evaluate them, and cost a few nanoseconds per row. Workers are fresh JVMs and a task can have under 2,000 rows, so compilation and per-page overhead count too.

Figures are nanoseconds per row for the cases of `ExpressionBenchmark`, on 4,096-row pages, in thread CPU time, best of 8 rounds in one JVM. The 32-core AMD EPYC machine was fully loaded by other work, and repeats differed by up to 40%. Changes marked "profile" were made from a profile of a whole query and were not timed alone.

## Decisions

**Interpreted vector nodes, not generated bytecode.** Generated code would fuse loops, but every query would start in the JVM's interpreter and outside the AOT cache. It was not built. The interpreted loops reach 0.6 ns for a checked addition and 5 ns for TPC-H Q1's `price * (1 - discount) * (1 + tax)`, which is less than decoding the columns costs.

**A row function per function, and a page loop only where it pays.** The row function is the definition: it skips nulls, names the failing values and serves the `try_` variant. A page loop ignores nulls and returns "decline" if any row overflows or divides by zero; the row function then redoes that page. So a fast path has no error handling. The row function's virtual call costs about 3 ns.

**Constants are expanded once into a cached page.** That halves the number of loops, because none needs a variant with a scalar operand.

**A branch runs in a child frame that gathers its columns on first use.** The alternative, a selection vector in every loop, doubles the loops and prevents vectorization. The same frame slots hold common subexpressions.

**The dictionary path wraps the largest single-column subexpression**, not each function, so `CASE` and `IN` get it too. Dictionaries also serve as views of a filtered page, where evaluating every entry is a loss. The rule is to switch once the dictionary has been seen with as many rows as it has entries. If an entry fails, it may be unreferenced, so that dictionary is evaluated by row.

**Sums have three signed 64-bit digits.** A checked `long` sum can overflow in one row order and not in another, which would make a deterministic stage fail at random. A row touches only the low digit: 1.5 ns.

## Changes

| Change | Before | After |
| --- | --- | --- |
| `IN`: a 4 KiB hash filter before the generic value set | 13.2 | 1.8 |
| `round` of a decimal in 128 bits instead of BigDecimal | 38 | 16 |
| `split` on a literal delimiter by substring search instead of the regex matcher | 173 | 103 |
| Percentiles: sorted runs instead of a hash set with a generic sort | 139 | 22 |
| Three `get_json_object` calls: the shared validation pass also indexes the top-level fields | 380 | 280 |
| `from_json`: the same index replaces one of three passes (unchanged cases ran 1.45 times faster in the second run, so the gain is about 22%) | 683 | 365 |
| Result builders sized by the previous page (profile: array growth was 5 to 6% of two log queries) | | |
| 256 cached zone periods instead of one (profile: 90 ns per row on unsorted timestamps of one year) | | |
| ISO week by arithmetic (profile: 140 ns per row in `IsoFields`) | | |

No gain, and reverted: copying strings of up to 24 bytes as three words, and an inlined loop in place of `Arrays.equals` for short patterns. With both, `substring` took 24 ns and `LIKE` 30, against 24 and 32 in the best run without them.

Several `regexp_extract` calls with one pattern share a search, so four groups of an access log line cost 240 ns together. Patterns without repeated groups or lookaround run on a [table-driven matcher](regular-expressions.md) over the bytes. It asks `java.util.regex` what each character class contains, and a property test compares all groups with it. These two were there from the first measurement, so their own gains are unknown.

## Approximate percentiles

The first version of `percentile_approx` was exact, which needs unbounded memory for one group of distinct doubles, and a single group cannot spill. The usual sketches (Greenwald-Khanna, t-digest, KLL) depend on the order of rows, so the stage would be rolled back instead of recomputed. `Histogram` drops low mantissa bits until at most 65,536 buckets are in use. That resolution depends only on the set of values, so the result is deterministic. The bound is on the value, not on the rank; on a million log-normal values the median's rank was off by under 0.01%.

## Comparison with Spark

4,394 expressions were run on Spark 4.3.0. The first run differed in 54, of which 7 were JDK 17's digits for doubles; recording on JDK 25 removed those. The wrong guesses about Spark that it exposed:

- `'3' + 1` selected `DATE + INT`, because one cast of a string was cheaper than two numeric casts.
- `floor(1e30)` is an error, not the largest `BIGINT`.
- `nullif` has the type of its first argument, not the common type.
- `DATE + 2 * INTERVAL '3' DAY` is a timestamp.
- `to_timestamp_ntz` drops a parsed offset instead of converting to UTC.

27 differences remain, and `docs/reference/functions.md` describes them.

Before the `from_json` change, seven queries over 8 million generated log rows, with nulls and dictionaries, gave the same checksums as Spark. The table has process CPU seconds with 4 threads, one run each on the loaded machine. Lineal's include the JVM's start and about 4 s of JIT compilation; Spark ran them in one already started session on JDK 17.

| Query | Lineal | Spark |
| --- | --- | --- |
| Arithmetic, casts, exact percentiles | 22 | 42 |
| URL and string functions | 18 | 48 |
| Three `get_json_object` paths | 14 | 50 |
| `from_json` | 19 | 27 |
| Access log regular expressions, `to_timestamp` | 17 | 44 |
| Date functions and `md5` | 17 | 17 |
| Outer join with `collect_set` | 8 | 12 |
