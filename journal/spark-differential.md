# Comparing every function with a running Spark

## Problem

Release 0.2.0 passed several thousand recorded Spark results, yet `hex(left(X'CAFEBABE', 2))` gave `CAFEBABE` and
`zeroifnull('9007199254740993')` lost a digit. The recorded expressions had the argument types that their author expected.
The faults were in the other types, which reach an overload through an implicit cast.

## The harness

`bin/spark-differential` derives its calls from the registry, so a new function is covered without a new test. It draws
lists of argument types from 28 types, and up to 16 rows of values for each list.

| Option | Outcome |
| --- | --- |
| Record more results | Rejected: a recording cannot follow a new seed or a new function |
| One Spark job per expression | Not tried; the recorder works that way, and a failing row hides the others |
| Let Spark analyze and optimize `SELECT f(c0, c1) FROM VALUES ...` once, then interpret the projection row by row | Chosen. 2.1 million expressions took about three minutes on four threads of a busy machine |

Lineal runs first, and Spark is not asked about SQL that Lineal refuses. Values are compared in their internal form, because
a cast to `STRING` would hide `BINARY` and mix formatting faults into every result. The price of interpretation is that
Spark's generated code, which users get, is not what is compared.

The first run over the families other than dates and JSON had 1,939 different results and 507 false errors in 392,000
expressions. About a sixth of the differences were Lineal's conversion of an untyped NULL column to `STRING` on output.

## Rules that replaced patches

| Rule | Cases that it settles |
| --- | --- |
| A cast to `BINARY` costs more than any other, so a `BINARY` overload wins only for `BINARY` arguments | `lpad`, `elt` and `overlay` with mixed arguments |
| An implicit cast of `BINARY` to `STRING` is `decode(b, 'UTF-8')`, which fails on other bytes | `LIKE`, regular expressions, `right`, `btrim`, `levenshtein` |
| A type variable beside `ARRAY<T>` does not convert strings | `array_contains(array('007'), 7)` was true |
| A result that merges structs needs equal field names | `CASE` swapped the fields of `struct<a, b>` and `struct<b, a>` |
| An overload that compares or hashes refuses maps | Equal maps differed by entry order |

## Wrong guesses

- A cast to `BINARY` that cost one more than the opposite cast was not enough: two `BINARY` arguments outvoted one string.
- `btrim` got a `BINARY` overload, as the audit suggested. Spark 4.3 returns `STRING`, so it was removed.
- `overlay` at the smallest `INT` looked like an integer overflow in Spark. Copying the overflow made more differences; the
  cause was Lineal's bound on the length of the tail.
- Spark stores the map key `-0.0` as `0.0` in `map`, but not in `map_from_arrays` or `transform_keys`.
- Fixed edge values seemed sufficient, and were clean after three runs. Values generated from the seed then found that Java
  and ICU disagree on a final sigma after a hyphen. A larger sample of types found that ANSI mode merges types from left to
  right; Lineal had the non-ANSI rule, strings last, which turned `coalesce(int, string, decimal)` into a `DOUBLE`.
- A rule for "only the type of a NULL" hid that `sequence('2024-01-01', DATE'2024-01-02')` gave timestamps, and one for
  Spark's generated code hid that a descending `sort_array` was not stable. Reading the results with the `DIFFERENT` rules
  removed (325 lines on one seed) and trying values by each rule's cause found them. The analyzer had also guessed the sign of a
  literal from the tree, which cannot tell `-2147483648` from `-(2147483648)`; the grammar now reads it.

## What is not copied

`explained.txt` holds each intended difference with its reason. Lineal keeps the exact result where Spark is wrong: Spark
negates a decimal with 34 digits and splits surrogate pairs. An error would stop ordinary queries there, such as `abs(1 / x)`
for a wide decimal. Where Spark wraps around, as in `div` and `pmod`, Lineal fails.
It keeps an error where Spark skips a
malformed argument beside a NULL, because a page is evaluated one argument at a time. It also keeps calls that Spark's
analysis rejects but that have one meaning, such as `nvl` with three arguments, since refusing them would break working
scripts for no gain. [Implicit casts](implicit-casts.md) has the rule for argument types. These rules are regular expressions, so a broad one can hide a new fault in the functions that it names.

## Strings that are not valid UTF-8

The differential had no such value, and two of them showed 209 differences in about 25 functions. Parquet files can hold these strings, so refusing them in the scan
would have closed tables that 0.2.0 wrote. Refusing them in every function that reads characters would fail a night for one byte in `lower(url)`.
Each function now does what Spark does: regular expressions, `split_part` and `url_decode` substitute U+FFFD as Java does, case conversions as Unicode recommends, and
searches and trimming step by each character's first byte. Three cases fail instead, because Spark's result is arbitrary. The harness prints decoded strings, which
hid differences in the bytes, so 240 calls were also compared through `hex`.
