# A keyed command with `data_directory` was refused after the upgrade

Script: `recheck-13-upgrade-refuses-repeated-submission-key`. Found by a model that rechecked the fix of relative data directories.

That fix rewrote every `data_directory` to a URI on the client. The text is part of the digest that is stored with a submission key,
so the repetition of a command that `ac5a70b3` had run was refused, with the advice to use a new key.

Only a relative value is rewritten now. A command with a relative value still differs across the upgrade, because the earlier
release did not record the directory that it meant. No cost. Test: `TableDefinitionTest.absoluteDataDirectoryKeepsItsText`.
