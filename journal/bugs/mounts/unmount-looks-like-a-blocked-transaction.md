# An unmount during a submit looks like a blocked transaction

A submit read a prepared table, and then missed that transaction's record, because the warehouse was unmounted in between. It was refused with `TRANSACTION_BLOCKED`, which clients do not retry,
and which suggests `lineal transaction abandon`. That happened to 3 of 773 jobs during 27 unmounts.

**Fix.** While the warehouse's mount is missing, this refusal becomes `STORE_UNAVAILABLE`, as `TABLE_NOT_FOUND` does. A mount that returns before that check still gives the first error.

**Test.** `RefusedSubmitTest`.
