package io.lineal.simulator.timed;

/** A cut between any number of workers and other servers. All still reach the leader. */
enum Partition {
  /** They reach each other and the store, but no connection to the other workers works. */
  FROM_OTHER_WORKERS,
  /** Their requests to the store never end. A real client gives up after 40 s. */
  FROM_STORE
}
