# `SHOW TABLES IN default` omitted a table that `default.t` names

Found by a model that tested the two spellings.

- **Cause:** A name leads to either directory, but a listing read only one. A tool that lists a namespace, such as dbt, would take the table for missing and replace it.
- **Fix:** `SHOW` lists both. `DROP NAMESPACE default` still concerns only its own directory.
- **Test:** `DefaultNamespaceTest.eachSpellingListsAllTablesAndViews`.
