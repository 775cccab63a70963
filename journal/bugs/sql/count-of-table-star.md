# `count(t.*)` skipped rows with a NULL

Script: `connector-3-count-of-qualified-star-skips-rows`. Found by a model that tested the connectors.

- **Symptom.** `count(o.*)` after a left join gave 1 for three orders, of which two had no coupon.
- **Cause.** The star expanded to `count(a, b, c)`, which counts the rows without any NULL.
- **Fix.** It is refused, as in Spark 4.3.0, also with `DISTINCT` or `OVER`. Both engines accept the star of a struct, and a star beside another argument.
- **Cost.** The refusal. **Test.** `query_refusals.txt` of `QueryResultTest`.
