package io.lineal.core.settings;

import java.util.List;

/** The settings of shuffles. */
public final class ShuffleSettings {
  public enum PrefetchMode {
    AUTO,
    ALWAYS,
    DISK,
    NEVER;

    /** The share of a worker's heap that prefetched slices may take while nothing else needs it. */
    public static final double MEMORY_SHARE = 0.25;
  }

  public enum LookupPrefetchMode {
    IDLE,
    ALWAYS,
    NEVER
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

  // NEVER spares the workers' heaps and disks. ALWAYS and DISK take small shuffles along the paths
  // of
  // large ones, for tests and measurements. See journal/one-exchange.md.
  public static final SettingKey<PrefetchMode> SHUFFLE_PREFETCH =
      new SettingKey<>(
          "shuffle.prefetch",
          "auto",
          SettingParsers.createEnumParser(PrefetchMode.class),
          "Whether each worker owns a range of partitions and fetches it while the producer stage runs: always; disk, which also keeps nothing in memory; never; or auto, for shuffles above 8 MiB.");

  /** The value of {@link #RELAY_THRESHOLD} for {@code auto}. */
  public static final long AUTO_THRESHOLD = -1;

  public static final SettingKey<Long> RELAY_THRESHOLD =
      new SettingKey<>(
          "shuffle.relay_threshold",
          "auto",
          text -> text.equalsIgnoreCase("auto") ? AUTO_THRESHOLD : SettingParsers.parseSize(text),
          "Size of the data between two workers below which it passes through a relay, so that N workers each ask about 2 x sqrt(N) peers; auto is 64k on 36 or more workers, where that saves two thirds of the requests, and 0 disables relays.");

  // AUTO needs workers on other hosts. See journal/copartitioning.md.
  public static final SettingKey<CopartitionMode> COPARTITION =
      new SettingKey<>(
          "shuffle.copartition",
          "auto",
          SettingParsers.createEnumParser(CopartitionMode.class),
          "Whether DISTINCT or an aggregation is partitioned like a later join, so that most rows stay on their worker: always, never, or auto, by estimated cost.");

  // IDLE leaves the middle stages' CPU time and links to their tasks, for a store that does not
  // limit the last stage. See journal/lookup-prefetch.md.
  public static final SettingKey<LookupPrefetchMode> LOOKUP_PREFETCH =
      new SettingKey<>(
          "scan.lookup_prefetch",
          "always",
          SettingParsers.createEnumParser(LookupPrefetchMode.class),
          "When a worker fetches the columns that a later stage looks up in a remote table: always, beside its batches; idle, while it has no batch; or never.");

  static final List<SettingKey<?>> KEYS =
      List.of(LOOKUP_PREFETCH, SHUFFLE_PARTITIONS, SHUFFLE_PREFETCH, RELAY_THRESHOLD, COPARTITION);

  private ShuffleSettings() {}
}
