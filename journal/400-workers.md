# The main job on 400 workers

## Questions

One machine cannot show the cost of 400 x 400 connections, of 98 stores with unequal speed, or of the slowest of 400 processors. Release 0.3.0 took 65 s there, 2.9 times its floor.

1. Where does the job wait now, with one wide shuffle, relays and adaptive store limits? Each machine samples its CPU time every second.
2. Do relays shorten the middle stages, should the wide shuffle use them too, and does `shuffle.prefetch=disk` stay within 1.1 times the default?
3. What do repeated losses, a loss of 30% and a leader kill cost, against the simulator's 1.23, 1.21 and 1.06?

A cluster of 20 workers runs first. It tests the scripts, and gives the throughput per worker to compare with.
