package io.lineal.table;

import io.lineal.core.plan.Expression;
import io.lineal.core.table.DataFile;
import io.lineal.core.table.JobLayout;
import io.lineal.core.table.TableLayout;
import io.lineal.core.table.TableTarget;
import io.lineal.core.table.TableUpdate;
import io.lineal.core.type.DataType;
import io.lineal.core.type.Field;
import io.lineal.storage.MemoryStore;
import io.lineal.storage.Store;
import io.lineal.table.commit.IcebergCatalog;
import io.lineal.transaction.JobIdentity;
import io.lineal.transaction.Transaction;
import io.lineal.transaction.TransactionContext;
import io.lineal.transaction.TransactionRecord;
import java.util.List;
import java.util.Map;

/** Loads the classes of a commit while the first job runs; see journal/cold-start.md. */
public final class CommitWarmup {
  private CommitWarmup() {}

  /** Commits twice to a table in memory, so that metadata and manifests are also read. */
  public static void preloadClasses() {
    Store store = new MemoryStore();
    TransactionContext context =
        new TransactionContext(store, new IcebergCatalog(store), _ -> false, () -> 0);
    TableTarget target =
        new TableTarget(
            "preload",
            TableTarget.WriteMode.OVERWRITE,
            "file:///preload",
            new TableLayout(List.of(new Field("id", DataType.BIGINT)), Map.of("id", 1), List.of()));
    for (String jobId : List.of("first", "second")) {
      String uri = JobLayout.getTransactionDirectory(target, jobId, 0);
      TableUpdate update =
          new TableUpdate.DataChange(
              target, TableUpdate.MAIN_BRANCH, stageFile(store, target, jobId), Map.of(1, 1L));
      new Transaction(context, uri)
          .commit(
              new TransactionRecord(
                  new JobIdentity(jobId, null, "", "", List.of(uri)),
                  0,
                  0,
                  "",
                  List.of(update),
                  List.of(),
                  List.of()));
    }
  }

  private static List<DataFile> stageFile(Store store, TableTarget target, String jobId) {
    Expression.Literal bound = new Expression.Literal("0", DataType.BIGINT);
    DataFile file =
        new DataFile(
            JobLayout.getDataDirectory(target, jobId) + "/0.parquet",
            0,
            1,
            0,
            List.of(),
            List.of(new DataFile.ColumnMetrics(0, 0, 0, 0, bound, bound)));
    store.putObject(file.uri(), List.of());
    return List.of(file);
  }
}
