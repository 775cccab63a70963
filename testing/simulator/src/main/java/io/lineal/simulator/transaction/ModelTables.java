package io.lineal.simulator.transaction;

import io.lineal.core.table.TableCommit;
import io.lineal.core.table.TableUpdate;
import io.lineal.transaction.Marker;
import io.lineal.transaction.TransactionRecord;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Tables in memory, each of which changes by compare-and-swap of its current version. */
public final class ModelTables {
  /** {@code snapshotId} changes only with the rows. */
  public record Version(long number, long snapshotId, List<Marker> markers) {}

  /** Connects the tables to the files and the checks of a simulation. */
  public interface Contents {
    boolean hasFiles(TransactionRecord record, TableUpdate update);

    /** Called at the instant at which a table gets an update. */
    void publishUpdate(TransactionRecord record, TableUpdate update, TableCommit commit);
  }

  private final Map<String, Version> versionsByName = new TreeMap<>();
  private final Contents contents;
  private long lastSnapshotId;
  private boolean hasPassedMarker;

  public ModelTables(Contents contents) {
    this.contents = contents;
  }

  public @Nullable Version findVersion(String name) {
    return versionsByName.get(name);
  }

  /** Creates the table or changes its rows, as another engine would. */
  public void commitExternally(String name) {
    Version base = findVersion(name);
    trySwap(name, base, allocateSnapshotId(), base == null ? List.of() : base.markers());
  }

  void dropTable(String name) {
    versionsByName.remove(name);
  }

  boolean trySwap(String name, @Nullable Version base, long snapshotId, List<Marker> markers) {
    if (!Objects.equals(base, findVersion(name))) {
      return false;
    }
    versionsByName.put(
        name, new Version(base == null ? 1 : base.number() + 1, snapshotId, markers));
    return true;
  }

  /** Records the markers that a publication has kept. */
  void recordKeptMarkers(List<Marker> markers) {
    hasPassedMarker |= markers.stream().anyMatch(marker -> marker.state() == Marker.State.PREPARED);
  }

  /** Returns whether a transaction has published a table that another one had prepared. */
  boolean hasPassedMarker() {
    return hasPassedMarker;
  }

  long allocateSnapshotId() {
    return ++lastSnapshotId;
  }

  Contents getContents() {
    return contents;
  }
}
