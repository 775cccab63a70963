# A shell's view confirmed a guessed CSV header

A model tester found it in the recheck of [the view's columns](shell-view-follows-alter-table.md). No release had it.

- **Symptom.** For a file with three rows of text and no header, `count(*)` of a view with `SELECT *` was 2. Release 0.4.0 asks for the option `header`.
- **Cause.** The shell repeats the view with its columns' names, and a name in a script confirms that the first row is a header.
- **Fix.** The shell first plans a query that names no column of the view. If that is refused, the definition is repeated as written.
- **Cost.** One more plan for each definition with a `*`. Such a view does not keep its columns.
- **Test.** `test_the_star_of_a_view_confirms_no_csv_header` in `test_shell.py`.
