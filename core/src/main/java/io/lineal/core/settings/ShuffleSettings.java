package io.lineal.core.settings;

import java.util.List;

/** The settings of shuffles. */
public final class ShuffleSettings {
  public enum PrefetchMode {
    AUTO,
    ALWAYS,
    NEVER;

    /** The share of a worker's heap that prefetched slices may take while nothing else needs it. */
    public static final double MEMORY_SHARE = 0.25;
  }

  public enum CopartitionMode {
    AUTO,
    ALWAYS,
    NEVER
  }

  public static final SettingKey<Integer> SHUFFLE_PARTITIONS =
      new SettingKey<>(
          "shuffle.partitions",
          "auto",
          SettingParsers::parseTaskCount,
          "Exact partition count of hash and range shuffles; auto derives it from the input size.");

  // NEVER spares the workers' heaps, and ALWAYS is for tests. See journal/owner-prefetch.md.
  public static final SettingKey<PrefetchMode> SHUFFLE_PREFETCH =
      new SettingKey<>(
          "shuffle.prefetch",
          "auto",
          SettingParsers.createEnumParser(PrefetchMode.class),
          "Whether each worker owns a range of partitions and fetches it while the producer stage runs: always, never, or auto, for shuffles above 8 MiB that fit in a quarter of the heaps.");

  // Relays trade a second transfer of each byte for fewer requests. That should pay below about 64k
  // on several hundred workers, but is off until measured there. See journal/owner-prefetch.md.
  public static final SettingKey<Long> RELAY_THRESHOLD =
      new SettingKey<>(
          "shuffle.relay_threshold",
          "0",
          SettingParsers::parseSize,
          "Size of the prefetched data between two workers below which it passes through a relay, so that N workers each ask about 2 x sqrt(N) peers; 0 disables relays.");

  // AUTO needs workers on other hosts. See journal/copartitioning.md.
  public static final SettingKey<CopartitionMode> COPARTITION =
      new SettingKey<>(
          "shuffle.copartition",
          "auto",
          SettingParsers.createEnumParser(CopartitionMode.class),
          "Whether DISTINCT or an aggregation is partitioned like a later join, so that most rows stay on their worker: always, never, or auto, by estimated cost.");

  static final List<SettingKey<?>> KEYS =
      List.of(SHUFFLE_PARTITIONS, SHUFFLE_PREFETCH, RELAY_THRESHOLD, COPARTITION);

  private ShuffleSettings() {}
}
