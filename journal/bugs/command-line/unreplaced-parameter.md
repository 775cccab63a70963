# A parameter stays as text

Script: `clients-11-parameter-in-string-not-replaced`. Found by a model that tested the clients.

- **Symptom.** `WHERE day = '${run-date}'` and `'${hivevar:run_date}'` compared with the literal text, and the job overwrote its table with no rows.
- **Cause.** The pattern of a reference listed the characters of a name, and text that did not match was kept. Quoted names were not searched.
- **Fix.** Every `${...}` in a string, a name or a quoted name is a reference, and needs a value. Spark's prefixes `hivevar:` and `hiveconf:` are optional.
- **Cost.** A string that means such text literally must be raw. **Test.** `ScriptTextTest`.
