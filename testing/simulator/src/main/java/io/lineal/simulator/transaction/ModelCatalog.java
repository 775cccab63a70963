package io.lineal.simulator.transaction;

import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import io.lineal.core.table.TableCommit;
import io.lineal.core.table.TableTarget;
import io.lineal.core.table.TableUpdate;
import io.lineal.transaction.LoadedTable;
import io.lineal.transaction.Marker;
import io.lineal.transaction.StagedUpdate;
import io.lineal.transaction.TableCatalog;
import io.lineal.transaction.TransactionRecord;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * One process's access to {@link ModelTables}. They have no snapshots to search, as if each had
 * expired at once, so only markers and outcomes can decide a commit.
 */
public final class ModelCatalog implements TableCatalog {
  /** Injects the faults between a process and the tables. */
  public interface Link {
    void awaitRead();

    /** Runs {@code request} now, later or never, and returns its result or throws. */
    boolean sendCommit(BooleanSupplier request);
  }

  /** How a catalog with names creates a table. */
  interface Creator {
    /** {@code publication} creates the table if it is missing. */
    boolean tryCreate(TransactionRecord record, BooleanSupplier publication);

    void revokeCreations(TransactionRecord record);
  }

  private final ModelTables tables;
  private final Link link;
  private final @Nullable Creator creator;
  private final RemovedSafeguard removed;

  public ModelCatalog(ModelTables tables, Link link, RemovedSafeguard removed) {
    this(tables, link, null, removed);
  }

  ModelCatalog(ModelTables tables, Link link, @Nullable Creator creator, RemovedSafeguard removed) {
    this.creator = creator;
    this.tables = tables;
    this.link = link;
    this.removed = removed;
  }

  @Override
  public LoadedTable loadTable(TableTarget target) {
    link.awaitRead();
    return new ModelTable(target, tables.findVersion(target.name()));
  }

  @Override
  public boolean canSendTogether(TableTarget target) {
    return target.catalogUrl() != null;
  }

  /** Models an endpoint that is not atomic, and that starts with the last table. */
  @Override
  public boolean sendTogether(List<StagedUpdate> updates) {
    var _ = updates.reversed().stream().allMatch(StagedUpdate::tryCommit);
    return true;
  }

  private final class ModelTable implements LoadedTable {
    private final TableTarget target;
    private final String name;
    private final ModelTables.@Nullable Version base;

    ModelTable(TableTarget target, ModelTables.@Nullable Version base) {
      this.target = target;
      this.name = target.name();
      this.base = base;
    }

    @Override
    public boolean isRenamable() {
      return target.catalogUrl() != null;
    }

    @Override
    public boolean exists() {
      return base != null;
    }

    @Override
    public @Nullable String findUuid() {
      return base == null ? null : name;
    }

    @Override
    public List<Marker> listMarkers() {
      return base == null ? List.of() : base.markers();
    }

    @Override
    public @Nullable TableCommit findCommit(String transactionId) {
      Marker marker = findMarker(transactionId);
      return marker == null || removed == RemovedSafeguard.PUBLISHED_MARKER
          ? null
          : marker.commit();
    }

    @Override
    public boolean hasLostCommit(TableCommit commit) {
      return false;
    }

    @Override
    public void checkConflicts(TransactionRecord record, TableUpdate update) {
      if (target.readByJob()
          && !Objects.equals(target.baseSnapshotId(), base == null ? null : base.snapshotId())) {
        throw new LinealException(ErrorCode.COMMIT_CONFLICT, "Table " + name + " has changed");
      }
    }

    @Override
    public StagedUpdate stageUpdate(
        TransactionRecord record, TableUpdate update, List<Marker> otherMarkers, boolean isForced) {
      if (!isForced) {
        checkConflicts(record, update);
      }
      revokeCreations(record);
      link.awaitRead();
      if (!tables.getContents().hasFiles(record, update)) {
        throw new LinealException(
            ErrorCode.COMMIT_CONFLICT, "A file of table " + name + " is missing");
      }
      TableCommit commit =
          new TableCommit(
              name, tables.allocateSnapshotId(), 0, record.getUri(), base == null, name, 0, false);
      List<Marker> markers = new ArrayList<>(otherMarkers);
      if (removed == RemovedSafeguard.MARKER_RETENTION) {
        markers.clear();
      }
      markers.add(record.createMarker(Marker.State.PUBLISHED, name, commit));
      return new StagedUpdate() {
        @Override
        public TableCommit getCommit() {
          return commit;
        }

        @Override
        public boolean tryCommit() {
          BooleanSupplier publication =
              () -> {
                boolean isApplied = tables.trySwap(name, base, commit.snapshotId(), markers);
                if (isApplied) {
                  tables.recordKeptMarkers(otherMarkers);
                  tables.getContents().publishUpdate(record, update, commit);
                }
                return isApplied;
              };
          if (base == null && creator != null) {
            return creator.tryCreate(record, publication);
          }
          return link.sendCommit(publication);
        }
      };
    }

    @Override
    public void revokeCreations(TransactionRecord record) {
      if (creator != null && record.isNewTable(target)) {
        creator.revokeCreations(record);
      }
    }

    @Override
    public boolean tryCommitMarkers(List<Marker> markers) {
      return (removed == RemovedSafeguard.REVOKED_MARKER
              && markers.stream().anyMatch(marker -> marker.state() == Marker.State.REVOKED))
          || link.sendCommit(
              () -> tables.trySwap(name, base, Objects.requireNonNull(base).snapshotId(), markers));
    }
  }
}
