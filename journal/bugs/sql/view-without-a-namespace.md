# A view without a default namespace read the table of the job's namespace

A lead of a model tester.

- **Symptom.** Another engine had stored `SELECT a FROM t` in a REST catalog, with an empty `default-namespace`. The view returned 1 in one job and 2 in another, by the namespace of `--warehouse`.
- **Cause.** The name stayed unqualified, and then got the job's default.
- **Fix.** Such a name is refused, unless the job defines it with `--table`. In a directory the empty namespace is the root, as before.
- **Cost.** None.
- **Test.** `RestCatalogViewTest.viewWithoutADefaultNamespaceDoesNotReadTheTableOfTheJobsNamespace`.
