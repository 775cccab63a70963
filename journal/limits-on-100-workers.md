# Partitions and mass losses on 100 workers

## Questions

Processes on one machine share its loopback and cores, so a partition there costs no connection timeouts through a tunnel, and a lost worker frees a core for the others. A hundred workers are the fewest that use relays.

1. Does the main job end within 2.5 times its failure-free time if two halves of the workers cannot reach each other, or a third cannot reach the stores, for the whole job?
2. Does it end within 1.6 times if 20% of the workers are lost and the leader is killed, in each of its stages? Earlier series scheduled faults by the clock, and missed stages. `cluster.sh stage-loss` waits for the stage.
