package io.lineal.core.table;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** The stored views that a job has read, and those that it replaces or drops. */
public record ViewAccess(List<ViewRead> reads, List<ViewWrite> writes) {
  public static final ViewAccess NONE = new ViewAccess(List.of(), List.of());

  public ViewAccess removeWrites() {
    return new ViewAccess(reads, List.of());
  }

  /** Returns one of the writes that {@code reader} has missed, or null. */
  public @Nullable ViewWrite findMissedWrite(ViewAccess reader) {
    return writes.stream()
        .filter(write -> reader.reads.stream().anyMatch(write::changesRead))
        .findFirst()
        .orElse(null);
  }
}
