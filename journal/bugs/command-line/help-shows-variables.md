# Help and completion show picocli's variables

Script `recheck-33-completion-and-help-are-broken`, from a model that tested the fixes of the command line.

The fix of rewritten configuration values turned off picocli's interpolation. The names of its standard help options are variables, so
`--help` printed `${picocli...}`, and the completion script was invalid. `Main` now declares `--help` and `--version` itself.

Test: `CommandLineTest.helpAndCompletionNameTheHelpOption`.
