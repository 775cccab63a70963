# The shell ran statements that were commented out

Found by a model tester (`connect-1`, `connect-16`).

**Cause.** The shell and Spark Connect divided SQL with their own regular expressions, in which comments did not nest. A `DELETE` after an inner `*/` was committed. The shell also removed a replaced view's earlier definition although the new one read it, so the new one read the table of that name.

**Fix.** `SqlToken` exposes the engine's lexer, and both expressions are deleted. Text from an unclosed comment or quote is one token, so it reaches the parser and fails there. A definition that names its own view keeps the earlier one, and the engine refuses the cycle as in a script.

Three of the tester's leads had the same cause, and pass now: a comment that ends with a backslash, CR line ends, and a view named by a parameter. A fourth was real too: after `USE a; SET ...; DROP NAMESPACE a`, every statement repeated that `USE` and failed. A `USE` is now repeated only for the statement or view that follows it.

**Tests.** `SqlTokenTest`; `test_runs_nothing_in_a_nested_comment` and `test_refuses_a_view_that_replaces_its_source` of `ShellTest`.
