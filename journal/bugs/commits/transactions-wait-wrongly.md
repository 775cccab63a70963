# Transactions waited too little, or for each other

Scripts: `review-9`, `review-11`, `review-21`, `history-31`, `history-43` and `history-44`, found by model testers; and row R38.

| Symptom | Cause | Fix |
| --- | --- | --- |
| Two first loads mixed their tables, or one was blocked after half of its tables | Nothing reserved a missing table | A transaction lists the creation markers after writing its own, and before it marks any table. The later id gives way |
| A job aborted a live transaction of its own leader after 5 minutes | The timeout ignored that the leader knows its jobs | It applies only to other leaders, or to a wait that may be a deadlock |
| Three transactions deadlocked through a new table | Only a direct wait was detected | The chain of waits is followed |
| A query on another machine aborted a live transaction | A missing local state directory counted as a dead owner | The age of the transaction decides |
| A job that another transaction had blocked kept its key | Both jobs have one error code | The key is free if the error says that the job's own transaction changed nothing |
| Markers accumulated | Their outcomes were deleted with the first table | Only the latest three markers without a record stay |

A lock object per missing table was rejected: it would be one more file for cleanup, outside the job's directory. A creation costs one more listing, and with several tables one more load.

The tests are `OverlappingTransactionsTest` and `TransactionRaceTest`.
