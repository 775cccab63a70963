# A write changed the seeded draws of a view

Script: `scripts-1-update-changes-draws-of-a-view`. Found by a model that tested scripts.

- **Symptom.** With an unrelated `UPDATE` between an archive and its `DELETE`, a quarter of the rows were in neither table.
- **Cause.** The salt of a self-join or nested sample was a hash of the description of its keys, and a write adds to that description.
- **Fix.** No key depends on the description. A sample's salt is constant, and a repeated input's ignores the rows that writes add.
- **Test.** `SeededSplitTest.writeKeepsTheDrawsOfAView`.
