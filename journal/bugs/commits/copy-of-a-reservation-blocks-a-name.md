# A late copy of a reservation blocked a free name

Found by a model tester, in a change after release 0.4.0.

- **Symptom.** A gateway sent the creation of a swap's [reservation](insert-during-a-swap-created-a-table.md) again, after the swap and a later `DROP TABLE t`. `CREATE TABLE t` then failed with `COMMIT_CONFLICT` after 21 s.
- **Cause.** A creation has no requirement, and the copy looked like the reservation of a swap that has failed halfway.
- **Fix.** A swap that has filled its name records that in [a property of the namespace](placeholders-blocked-a-namespace.md), for one more request. A creation deletes a reservation with such a record. The record expires after 10 minutes, and a copy that is still there blocks the name again.
- **Rejected.** A placeholder under the reservation's name would be one more object per swap. Undoing the reservations would restore the older bug, which gave wrong rows.
- **Test.** `ReusedNameTest.copyOfAReservationDoesNotReserveAFreeName`.
