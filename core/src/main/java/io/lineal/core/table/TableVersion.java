package io.lineal.core.table;

import java.time.Instant;

/** Selects a snapshot of an Iceberg table. */
public sealed interface TableVersion {
  record SnapshotId(long id) implements TableVersion {}

  /** A branch or a tag. */
  record Reference(String name) implements TableVersion {}

  /** The snapshot that was current at {@code time}. */
  record Time(Instant time) implements TableVersion {}

  /** As in Spark, a number is a snapshot id even if a branch or tag has that name. */
  static TableVersion parseVersion(String text) {
    try {
      return new SnapshotId(Long.parseLong(text));
    } catch (NumberFormatException _) {
      return new Reference(text);
    }
  }
}
