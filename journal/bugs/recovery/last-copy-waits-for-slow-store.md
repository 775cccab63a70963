# Two losses five minutes apart roll back a stage that peers hold

Found by `ScaleTest.autoCopiesToPeersOnlyIfTheStoreIsSlow`, after a change to duplicates made its random kills hit other workers.

**Cause.** A worker died while some of its segments had one copy on a peer. That peer had to upload them, to the store that was too slow for the stage, and died 300 s later before it had finished.

**Fix.** If a loss leaves one holder, the segment is also copied to a peer. The upload is still required.

Test: that one.
