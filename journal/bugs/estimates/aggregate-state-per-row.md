# Some aggregates needed their full state for each input row

A model tester found it with `bitmap_construct_agg`; the model that fixed it measured the other functions.

- **Cause.** A partial aggregation that does not reduce its rows converts each to a state, and one page can create 4,096 groups before memory is checked.
- **Fix.** A state is proportional to its input. A bitmap is a list of positions until that is as long, and `bitmap_or_agg` and `bitmap_and_agg` omit trailing zeros. Over 1,024 HyperLogLog registers start as a list of pairs.
  A KLL sketch above size 512 is created once its input justifies it. An array of percentages travels as a string, which a shuffle stores once.
- **Not chosen.** Shuffling rows in place of states needs a right estimate of the group count.
- **Test.** `AccumulatorTest.aGroupOfOneRowHasASmallState`, `aBitmapKeepsItsBitsInEachForm`.

400,000 rows in 20,000 groups, on one core and 1 GiB. `sum` shuffles 1.4 MiB.

| Call | Before | After |
| --- | --- | --- |
| `bitmap_construct_agg` | 1,561 MiB | 1.4 MiB |
| `percentile` with 100 percentages | 308 MiB | 3.2 MiB |
| `approx_count_distinct(x, 0.003)` | The worker died | 1.8 MiB, 10 s |
| `kll_sketch_agg_double(x, 65535)` | The worker died | 1.2 MiB. The worker lived, but had not finished after 40 s: the library allocates 512 KiB to read each state |
| `hll_sketch_agg`, `theta_sketch_agg`, `kll_sketch_agg_bigint`, `mode`, `collect_set`, `string_agg` | 1.4 to 6.9 MiB | Not changed |

**Cost.** The state columns of these functions changed. They do not outlive a job.
