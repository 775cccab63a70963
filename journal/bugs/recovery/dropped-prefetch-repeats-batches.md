# An owner without its cache failed batches in a loop

Found by reading the code. An owner that has reported a complete prefetch runs its batches during a repair, and tasks that lack input return to their owner without a delay.
But the collector, a full disk or a corrupt chunk can drop the cache without a report. The same batch then failed and was assigned again until the repair ended.

After one such failure, the owner's batches of that stage now wait for repairs. Test: `OwnershipTest.anOwnerThatHasDroppedItsSlicesWaitsForTheRepair`.
