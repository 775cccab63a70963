# Output files start at the same servers

**Symptom.** Of 20 servers of a sharded bucket, the fullest got 21 GB and the emptiest 5. With 250 servers a generation had not ended after 670 s.

**Cause.** A batch's first server was its execution sequence modulo the server count. Sequences were once consecutive, but are now 1,000 times the leader's clock.

**Fix.** The sequence is hashed, and a batch's further files still rotate. Consecutive sequences would balance one stage exactly, but two interleaved stages would each get a stride again.
`ShardedFileBalanceTest` covers 2 to 250 servers and several strides.

**Other uses.** Checkpoint prefixes already hash the sequence, and their servers follow from the whole name. A manifest goes to the server of its batch's last file, so it inherited the fault and inherits the fix.
