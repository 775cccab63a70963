# A late copy of a reservation blocks a free name

Found by a model tester. Open, and a known issue.

- **Symptom.** A gateway sent the creation of a swap's [reservation](insert-during-a-swap-created-a-table.md) again, after the swap and a later `DROP TABLE t`. `CREATE TABLE t` then failed with `COMMIT_CONFLICT` after 21 s. The error names the `DROP TABLE` that frees the name.
- **Cause.** A creation has no requirement, and the copy looks like the reservation of a swap that has failed halfway.
- **Not built.** A placeholder under the reservation's name would refuse the copy, for one more object and three more requests per swap. Undoing the reservations would restore the older bug, which gave wrong rows.
- **Test.** `ReusedNameTest.copyOfAReservationDoesNotReserveAFreeName`, which is expected to fail.
