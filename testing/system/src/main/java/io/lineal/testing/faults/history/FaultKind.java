package io.lineal.testing.faults.history;

/** The faults that the harness injects. The weight is a fault's relative frequency. */
public enum FaultKind {
  KILL_WORKER(6),
  /** SIGKILL, then a restart with the files of an earlier time. */
  RESTORE_OLD_DISK(3),
  /** SIGKILL, then a restart without files. */
  ERASE_DISK(3),
  TERMINATE_WORKER(4),
  PAUSE_WORKER(5),
  KILL_30_PERCENT(3),
  KILL_ALL_WORKERS(1),
  /** Deletes, truncates or overwrites segment and spill files of a running worker. */
  DAMAGE_WORKER_FILES(5),
  /** Deletes, truncates or overwrites checkpoints, and kills a worker so that they are read. */
  DAMAGE_CHECKPOINTS(3),
  /** Blocks a worker's connections to the coordinators, from its peers, to the store, or all. */
  PARTITION_WORKER(6),
  /** Restarts a worker with a wrong S3 secret key; it has no effect on the file store. */
  BAD_CREDENTIALS(2),
  /** Blocks only a worker's connections to MinIO; it has no effect on the file store. */
  UNREACHABLE_STORE(2),
  /** Keeps a running worker from opening files and connections. It needs {@code prlimit}. */
  EXHAUSTED_DESCRIPTORS(2),
  RESET_CONNECTIONS(3),
  KILL_LEADER(3),
  PAUSE_LEADER(3),
  PARTITION_LEADER(2),
  KILL_ALL_PROCESSES(1),
  /** SIGSTOP to MinIO; it has no effect on the file store. */
  PAUSE_STORE(1),
  /** Error replies and lost replies for commits; it has no effect without a REST catalog. */
  FAIL_CATALOG_REQUESTS(6);

  private final int weight;

  FaultKind(int weight) {
    this.weight = weight;
  }

  public int getWeight() {
    return weight;
  }
}
