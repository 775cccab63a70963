# Implicit casts where Spark refuses a call

## Problem

Every parameter took any implicit cast. Spark casts freely for most functions, but only checks the type for others, so
`timestamp_millis(1.5)`, `element_at(a, 1.5)` and `date_add(d, 1.5)` truncated, and `'9007199254740993' + '1'` rounded to a
`DOUBLE`, where Spark refuses the query. The comparison with Spark saw these calls, but its rules named only the function, so
they hid every cast. With the rules removed, 4,557 of 137,242 expressions were accepted only by Lineal (seed 9101, 15 samples).

## Options

| Option | Outcome |
| --- | --- |
| Refuse every narrowing cast | Not tried: Spark itself truncates in `get(a, 1.5)`, `slice` and `bit_get`, so valid queries would break |
| Copy Spark's refusals exactly | Not tried: it breaks the documented `BIGINT` day count of `date_add` with no gain |
| A parameter that Spark does not cast to declares a `CastPolicy`, which permits casts that keep the value or fail | Chosen |

The rules in `accepted.txt` name the types in Spark's message, so a missing declaration is an unexplained difference.
The same seed now has 3,018 such expressions of 138,002.

## Wrong guesses

- One policy was not enough. `array_append` and its relatives promote `BIGINT` to `DOUBLE` in Spark, yet refuse a decimal.
- `bit_get` was suspected, but Spark casts its position too. Only its first argument is checked.
- The sampled comparison missed string operands of `+`, `stack` and the keys of maps. About 100 queries written for this purpose found them.

## Exception

`(a, b) IN ((1.5, 2))` compares each field as the scalar `=` does, including its cast to `DOUBLE`. Spark refuses it when the
field types differ. It stays because the standard defines it so and `docs/reference/sql.md` has always listed it.
