package io.lineal.table;

import io.lineal.core.plan.Expression;
import io.lineal.core.table.CommitIntent;
import io.lineal.core.table.DataFile;
import io.lineal.core.table.JobLayout;
import io.lineal.core.table.TableTarget;
import io.lineal.core.type.DataType;
import io.lineal.core.type.Field;
import io.lineal.storage.MemoryStore;
import io.lineal.storage.Store;
import io.lineal.table.commit.SnapshotWriter;
import io.lineal.table.iceberg.CommitRefusedException;
import io.lineal.table.iceberg.DirectoryCatalog;
import io.lineal.table.iceberg.IcebergErrors;
import io.lineal.table.iceberg.MetadataCatalog;
import io.lineal.table.iceberg.RestCatalog;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import org.apache.iceberg.TableMetadata;

/**
 * Publishes staged files as Iceberg snapshots. Stateless and thread-safe; every call blocks. See
 * journal/commit-protocol.md.
 */
public final class TableCommitter {
  private static final AtomicBoolean PRELOADED = new AtomicBoolean();

  private final Store store;

  public TableCommitter(Store store) {
    this.store = store;
  }

  /** Loads the classes of a commit by committing to a table in memory. Call it while a job runs. */
  public static void preloadClasses() {
    if (PRELOADED.getAndSet(true)) {
      return;
    }
    Store store = new MemoryStore();
    TableTarget target =
        new TableTarget(
            "preload",
            "file:///preload",
            TableTarget.WriteMode.OVERWRITE,
            List.of(new Field("id", DataType.BIGINT)),
            Map.of("id", 1),
            List.of(),
            null,
            false);
    Expression.Literal bound = new Expression.Literal("0", DataType.BIGINT);
    DataFile file =
        new DataFile(
            JobLayout.getDataDirectory(target, "preload") + "/0.parquet",
            0,
            1,
            0,
            List.of(),
            List.of(new DataFile.ColumnMetrics(0, 0, 0, 0, bound, bound)));
    store.putObject(file.uri(), List.of());
    TableCommitter committer = new TableCommitter(store);
    CommitRequest request =
        new CommitRequest("preload", target, List.of(file), List.of(), Map.of(1, 1L));
    committer.publishCommit(committer.prepareCommit(request));
    // The second overwrite also reads metadata and manifests.
    committer.prepareCommit(request);
  }

  /**
   * Writes manifests and the consistency record into the job's own directory, and publishes
   * nothing. May be repeated or abandoned at any time.
   *
   * @throws LinealException COMMIT_CONFLICT if the commit cannot follow the table's current version
   */
  public CommitIntent prepareCommit(CommitRequest request) {
    MetadataCatalog catalog = MetadataCatalog.openForTarget(store, request.target());
    TableMetadata base = catalog.loadMetadata();
    return IcebergErrors.translateErrors(
        catalog.getAddress(),
        () -> new SnapshotWriter(store, request).writeSnapshot(catalog, base));
  }

  /**
   * Makes or resolves a logged intent. Returns true if it is committed, and false if it never can
   * be, in which case the caller prepares another. After any exception but {@link
   * CommitRefusedException} the outcome is unknown: the caller repeats this call, and deletes
   * nothing until it returns.
   */
  public boolean publishCommit(CommitIntent intent) {
    MetadataCatalog catalog =
        TableDefinition.isCatalogUrl(intent.key())
            ? new RestCatalog(store, intent.key())
            : DirectoryCatalog.openForKey(store, intent.key());
    return catalog.applyProposal(new MetadataCatalog.Proposal(intent.key(), intent.content()));
  }
}
