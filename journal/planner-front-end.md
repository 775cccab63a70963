# Planner front end: how much of Calcite to use

## Problem

The planner must accept Spark's dialect, type expressions as Spark does, evaluate each volatile call once per row in one place (F37 to F40), and plan the main job in a small part of a 3 s cold start.

## Options

| Option | Evidence | Verdict |
| --- | --- | --- |
| Calcite's parser, validator, converter and rules | A probe before the project, on 2 cores: 1.4 to 2.1 s cold for a salted join, 0.4 to 0.5 s with an AOT cache, 47 jars. The converter duplicates `RAND()` in `BETWEEN`, `NULLIF` and `COALESCE`, merges `SUM(RAND()), MAX(RAND())`, and expands a CTE once per reference; four of the basic rules copy or move the call | Rejected. Every volatile call would have to be hidden from the converter, and every future rule audited. Its decimal and string coercions are not Spark's either |
| Calcite's Babel parser as it is | Rejects `INSERT OVERWRITE`, temporary views, `LATERAL VIEW`, `==` and `DIV`; the core parser reads `1L` as `1 AS L` | Rejected |
| Calcite's grammar template with our extension, then our own analyzer and plan | Below | Chosen |

The logical plan names columns by unique id, so a rewrite never renumbers anything. A volatile call carries its position in the text, so two calls are never equal, and every rule that compares expressions is safe without knowing about them. A rule that substitutes expressions has one check.

CPU time of the planning thread for the main job, three runs on a loaded machine, tables already pinned:

| | Without AOT cache | With AOT cache |
| --- | --- | --- |
| First parse | 266 to 302 ms, 744 classes | 35 to 47 ms |
| First plan after that | 369 to 422 ms, 885 classes | 161 to 181 ms |
| Second plan | 44 to 53 ms | 47 to 64 ms |
| 200th plan | 6 to 9 ms | 5 to 7 ms |

TPC-H query 8, with eight tables, takes 7 ms when warm. Calcite adds three jars and Guava, 14 MB. These figures include optimization and stage planning, which the probe's did not, but the machines' loads differed.

## What the extension needed

- **The template's extension points are not enough.** It has none for select items, table references, primary expressions or `ORDER BY`. The build renames ten productions in the template that it takes from Calcite's jar, and ours take their place. Calcite still provides the lexer, operator precedence, `WITH`, set operations, joins, grouping and window frames.
- **Reserved words.** Calcite reserves `date`, `user`, `value`, `year` and hundreds more. Declaring them non-reserved would make the grammar ambiguous (`ROWS` as a window name), so a token filter turns every word into an identifier unless its neighbours show that it is a keyword.
- **JavaCC 7 does not compile the template's output**: definite assignment fails in two of Calcite's productions. Version 4.0 does.
- **A Java production inside a lookahead.** `a JOIN (SELECT ...)` stopped parsing after an unrelated grammar change, while `a INNER JOIN (SELECT ...)` worked. Calcite's `SqlSelectKeywords` is Java code, which ends a four-token lookahead in an inconsistent state if it is reached after three tokens. The random query generator had always written `INNER`, so only a plan test noticed. The production is replaced, and the generator now omits `INNER` too.
- **A wrong answer from a typed literal.** `decimal '0.06'` was first treated as a cast to `DECIMAL`, which is `DECIMAL(10,0)`, so TPC-H query 6 returned 0. Typed literals are now limited to dates, timestamps and exact decimals.
- **Parameters are tokens.** Spark substitutes `${name}` in the text, so a value with a quote changes the statement. Binding after the lexer prevents that and keeps error positions right.

## Subqueries

Correlated predicates move up into the join where they can, which covers all of TPC-H. That was not enough for sqllogictest, whose suites are full of `(SELECT count(*) FROM t x WHERE x.b < t.b)`. The general method evaluates the subquery once for all distinct outer values. The outer query is then read twice, so it becomes a shared stage; otherwise a random outer query would join with different rows than its own.

## Testing

The differential test runs plans on an in-memory shuffle, because a seed must decide the row order, and scales the statistics of 400-row tables by up to a million so that they get the plans of large ones. Its first 6,000 queries found no wrong answer, one syntax gap (`ORDER BY` after a parenthesized set operation inside `FROM`) and one refusal that was reported with the wrong message.

Seed 12221 then found a wrong answer. `lead` in the select list and `row_number` in `QUALIFY` had the same window but were two operators, and the second broke ties by the first one's result, so they disagreed on the order of identical rows. Equal windows of all clauses are now one operator.

Reading the rules found what the generator cannot, because its expressions never fail: `sum(6 DIV x) FILTER (WHERE x > 0)` computed its argument for all rows. The argument is now guarded by the filter.
