package io.lineal.simulator;

/** What the schedule of a seed contains. Tests pin seeds, so a seed never changes its scenario. */
public enum Scenario {
  /** Faults of processes, disks, the network and the store. */
  PROCESS_FAULTS,
  /** Also a restored or copied log, missing mounts, gateway replies, expiry and compaction. */
  COMMIT_FAULTS,
  /** Many jobs with short and long tasks, on workers that are replaced. */
  SHARED_SLOTS;

  /** Lower seeds have only process faults, and from here on the scenarios alternate. */
  public static final long FIRST_MIXED_SEED = 60_000_000;

  /** From here on, the jobs of a schedule belong to pools. */
  public static final long FIRST_POOL_SEED = 2_000_000_000;

  /** From here on, clusters are larger, and begin with a partition between groups of workers. */
  public static final long FIRST_PARTITION_SEED = 4_000_000_000L;

  /** From here on, the store has a capacity in place of that partition. */
  public static final long FIRST_FULL_STORE_SEED = 6_000_000_000L;

  public static Scenario selectForSeed(long seed) {
    return seed < FIRST_MIXED_SEED || seed >= FIRST_PARTITION_SEED
        ? PROCESS_FAULTS
        : values()[(int) (seed % values().length)];
  }
}
