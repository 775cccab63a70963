package io.lineal.planner.statistics;

import io.lineal.core.plan.MeasuredSize;
import io.lineal.core.table.Catalog;
import io.lineal.planner.logical.LogicalNode;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * What is measured of the job that this thread plans. Every {@link Estimator} uses it, so that all
 * rules and planners agree on the sizes.
 */
public final class Measurements {
  private static final ScopedValue<Measurements> CURRENT = ScopedValue.newInstance();

  private final ZoneId timeZone;
  private final @Nullable Pilot pilot;
  private final Map<Long, Long> rowCountsBySignature = new HashMap<>();

  /** Of two {@code sizes} with one signature, the later counts. */
  public Measurements(ZoneId timeZone, List<MeasuredSize> sizes, @Nullable Pilot pilot) {
    this.timeZone = timeZone;
    this.pilot = pilot;
    sizes.forEach(size -> rowCountsBySignature.put(size.signature(), size.rowCount()));
  }

  public <T> T runPlanning(Supplier<T> planning) {
    return ScopedValue.where(CURRENT, this).call(planning::get);
  }

  static Measurements getCurrent() {
    return CURRENT.isBound() ? CURRENT.get() : new Measurements(ZoneOffset.UTC, List.of(), null);
  }

  boolean maySample(Catalog.Table table) {
    return pilot != null && pilot.maySample(table);
  }

  /** Requires a table that {@link #maySample} has accepted. */
  Pilot getPilot() {
    return Objects.requireNonNull(pilot);
  }

  ZoneId getTimeZone() {
    return timeZone;
  }

  /** Returns null unless a finished stage has had the rows of {@code node}. */
  @Nullable Long findRowCount(LogicalNode node, Signatures signatures) {
    return rowCountsBySignature.isEmpty()
        ? null
        : rowCountsBySignature.get(signatures.getSignature(node));
  }
}
