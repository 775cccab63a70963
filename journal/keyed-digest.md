# The digest of wide grouping keys

## Problem

[Late materialization](late-materialization.md) compares rows by a keyed digest. Two Polymur hashes read every string twice and took 4 to 5 CPU s of the main job, before all columns joined the digest.
A faster hash must keep a proven bound for any input, which rules out the usual non-cryptographic ones.

## Options

Nanoseconds for 128 bits of one URL (207 bytes on average) that was just copied; best of 30 passes on a loaded machine.

| Hash | Products per 16 bytes | ns | Collision bound |
| --- | --- | --- | --- |
| Polymur twice | 2.6, with reductions | 103 | 2^-100 at 1,000 bytes, weaker beyond |
| NH twice, in two passes | 2 | 64 | 2^-124 |
| NH twice, in one pass | 2 | 61 | 2^-124 |
| **NH once, with a parity block** | 1 | Measured only in the job | 2^-110 at any length |

We expected one pass to halve the time, but the products matter as much as the loads. Carry-less multiplication is not available to Java code, and the Vector API is still incubating.
In simultaneous jobs on 6.8 million clicks, the digest of all eight columns fell from 1.9 to 0.9 CPU s, which is about 3 s of the whole job.

## Construction and bound

Call a hash ε-bounded if, for any two different inputs and any constant, their hashes differ by that constant for at most a share ε of the keys. A sum of independently keyed
ε-bounded hashes is ε-bounded, so a row's digest is the sum over its columns. NULL adds two keys of its own.

1. **A word** `x` hashes to the high half of `a * x mod 2^128`, for a 128-bit key `a`. For `x ≠ y` the high half of `a * (x - y)` is uniform, and a borrow allows two values: ε = 2^-63.
   Numbers, strings of up to 16 bytes, and lengths are hashed as words, once for each half of the digest: 2^-126. So only strings of equal length remain.
2. **A block** of two words hashes to the 128-bit product `(x + k) * (y + l)`, with sums modulo 2^64. That is UMAC's NH, whose bound is 2^-64. We add the products' halves separately, without a carry, so ε = 2^-63.
3. **A string** of up to 1,024 bytes has at most 64 blocks, and we append their XOR. Two different strings then differ in at least two blocks `i` and `j`. We compute the plain sum `S` of the block hashes, and the sum `W`
   with the weights 65 or fewer down to 1, which is a running sum of `S`. Fix all other keys. If both sums collide, `(w_i - w_j) * d_i` is a constant, where `d_i` is the difference of block `i`'s hashes. The factor is at most 64, so each half of `d_i` has
   at most 64 solutions, and each determines `d_j`. That has a probability of at most 2^12 * 2^-63 * 2^-63 = 2^-114.
4. **The result** is the word hashes of `S` and of `W`. `S` alone collides with at most 2^-63 and `W` alone with 2^-51, and in either case the other word must still collide. The total is below 2^-112.9.
5. **A longer string** is cut into chunks of 1,024 bytes, whose digests form a string that is hashed with other keys. 2 GiB need five levels, which gives less than 2^-110. The first word alone is below 2^-59.

The keys of each column and level are SHA-256 outputs of a 128-bit job key, which the planner draws after the input is pinned. The bound assumes that those are indistinguishable from random.
The tests check that each byte, the length and the order of blocks change both words; they cannot check the bound.
