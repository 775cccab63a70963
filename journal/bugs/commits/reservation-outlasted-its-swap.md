# A reservation outlasted a successful swap

Found by a model tester, in a change after release 0.4.0.

- **Symptom.** A token that may rename and create tables, but not drop them, swapped `t`. After a later `ALTER TABLE t RENAME TO z`, it could not create `t`.
- **Cause.** The catalog refused the deletion of the reservation, and would refuse the `DROP TABLE` that the error suggests.
- **Fix.** After that refusal, the job renames the reservation to `_lineal_released_*`, which is hidden and reserves nothing.
- **Cost.** That empty table stays until the namespace is dropped.
- **Test.** `ReusedNameTest.tokenThatDropsNothingReleasesItsReservation`.
