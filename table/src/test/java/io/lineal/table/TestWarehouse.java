package io.lineal.table;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import io.lineal.core.plan.Expression;
import io.lineal.core.plan.Settings;
import io.lineal.core.table.CommitIntent;
import io.lineal.core.table.DataFile;
import io.lineal.core.table.JobLayout;
import io.lineal.core.table.TableCommit;
import io.lineal.core.table.TableTarget;
import io.lineal.core.table.TableTarget.WriteMode;
import io.lineal.core.table.TableVersion;
import io.lineal.core.type.DataType;
import io.lineal.core.type.Field;
import io.lineal.storage.Store;
import io.lineal.storage.Uris;
import io.lineal.table.commit.ConsistencyRecord;
import io.lineal.table.commit.RecordCopies;
import io.lineal.table.commit.StagingOperations;
import io.lineal.table.iceberg.DirectoryCatalog;
import io.lineal.table.maintenance.TableMaintenance;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.zip.CRC32C;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.SnapshotUpdate;
import org.apache.iceberg.Table;
import org.apache.iceberg.TableMetadata;
import org.jspecify.annotations.Nullable;

/** A warehouse whose data files are opaque bytes, for tests of metadata alone. */
class TestWarehouse {
  static final List<Field> SCHEMA =
      List.of(new Field("id", DataType.BIGINT), new Field("region", DataType.STRING));
  private static final AtomicInteger LAST_FILE_NUMBER = new AtomicInteger();

  final Store store;
  final String location;
  final TableCommitter committer;
  private final Map<String, List<TableCommit>> commitsByJob = new ConcurrentHashMap<>();

  TestWarehouse(Store store, String location) {
    this.store = store;
    this.location = location;
    this.committer = new TableCommitter(store);
  }

  /** Returns this warehouse with a store that first shows each request's first argument. */
  TestWarehouse interceptRequests(Consumer<String> interceptor) {
    InvocationHandler handler =
        (_, method, arguments) -> {
          interceptor.accept(String.valueOf(arguments[0]));
          return method.invoke(store, arguments);
        };
    return new TestWarehouse(
        (Store)
            Proxy.newProxyInstance(
                Store.class.getClassLoader(), new Class<?>[] {Store.class}, handler),
        location);
  }

  WarehouseCatalog createCatalog() {
    return new WarehouseCatalog(store, Map.of(), location, Settings.DEFAULT);
  }

  TableMaintenance openMaintenance() {
    return new TableMaintenance(store, "t", Map.of(), location);
  }

  TableTarget planWrite(WriteMode mode, String... partitionColumns) {
    return createCatalog()
        .planWrite(
            "t",
            mode,
            SCHEMA,
            partitionColumns.length == 0 ? null : List.of(partitionColumns),
            false);
  }

  /** Stages a file with one row, whose first column is {@code id}. */
  DataFile stageFile(TableTarget target, String jobId, long id, String... partitionValues) {
    if (RecordCopies.hasExternalData(target)) {
      committer.writeMountProbe(jobId, target);
    }
    String uri =
        JobLayout.getDataDirectory(target, jobId)
            + "/"
            + LAST_FILE_NUMBER.incrementAndGet()
            + ".parquet";
    byte[] content = Long.toString(id).getBytes(StandardCharsets.UTF_8);
    store.putObject(uri, List.of(ByteBuffer.wrap(content)));
    CRC32C checksum = new CRC32C();
    checksum.update(content);
    Expression.Literal bound =
        new Expression.Literal(Long.toString(id), target.schema().getFirst().type());
    return new DataFile(
        uri,
        content.length,
        1,
        (int) checksum.getValue(),
        Arrays.stream(partitionValues)
            .map(value -> new Expression.Literal(value, DataType.STRING))
            .toList(),
        List.of(new DataFile.ColumnMetrics(0, content.length, 0, 0, bound, bound)));
  }

  CommitIntent prepareCommit(TableTarget target, String jobId, DataFile... files) {
    if (files.length == 0) {
      committer.writeMountProbe(jobId, target);
    }
    return committer.prepareCommit(
        new CommitRequest(
            jobId, target, List.of(files), List.of(), Map.of(2, 77L), getCommits(jobId)));
  }

  TableCommit commitFiles(TableTarget target, String jobId, DataFile... files) {
    while (true) {
      CommitIntent intent = prepareCommit(target, jobId, files);
      if (committer.publishCommit(intent)) {
        getCommits(jobId).add(intent.commit());
        return intent.commit();
      }
    }
  }

  /** Leaves the store as it is while the intent's request is in flight. */
  void writeRecordCopy(CommitIntent intent) {
    byte[] content = store.readObject(intent.commit().recordUri());
    ConsistencyRecord record = ConsistencyRecord.decodeRecord(intent.commit().recordUri(), content);
    RecordCopies.writeCopy(store, record.publication().copyUri(), content);
  }

  /** Returns the commits that the job's log would have. */
  List<TableCommit> getCommits(String jobId) {
    return commitsByJob.computeIfAbsent(jobId, _ -> new ArrayList<>());
  }

  TableCommit commitRow(WriteMode mode, String jobId, long id) {
    TableTarget target = planWrite(mode);
    return commitFiles(target, jobId, stageFile(target, jobId, id));
  }

  /** Commits a snapshot to the table directory as another engine would, without a record. */
  void commitForeignSnapshot(Function<Table, SnapshotUpdate<?>> createUpdate) {
    DirectoryCatalog catalog = openDirectoryCatalog();
    Table table =
        StagingOperations.createTable(
            store,
            catalog.loadMetadata(),
            catalog.getMetadataDirectory(),
            LAST_FILE_NUMBER.incrementAndGet());
    Snapshot snapshot = createUpdate.apply(table).apply();
    changeMetadata(builder -> builder.setBranchSnapshot(snapshot, "main"));
  }

  void changeMetadata(UnaryOperator<TableMetadata.Builder> change) {
    DirectoryCatalog catalog = openDirectoryCatalog();
    TableMetadata base = catalog.loadMetadata();
    TableMetadata updated = change.apply(TableMetadata.buildFrom(base)).build();
    assertThat(catalog.applyProposal(catalog.proposeChange(base, updated))).isTrue();
  }

  private DirectoryCatalog openDirectoryCatalog() {
    return new DirectoryCatalog(store, Uris.normalizeUri(location) + "/t");
  }

  List<Long> readIds() {
    return readIds(null, null);
  }

  List<Long> readIds(@Nullable Long snapshotId, @Nullable Expression predicate) {
    return createCatalog()
        .findTable("t", snapshotId == null ? null : new TableVersion.SnapshotId(snapshotId))
        .planScan(List.of(0), predicate)
        .getFileList()
        .decodeFiles()
        .stream()
        .map(file -> Long.valueOf(new String(store.readObject(file.uri()), StandardCharsets.UTF_8)))
        .sorted()
        .toList();
  }

  static Expression createComparison(String operator, int column, DataType type, String value) {
    return new Expression.Call(
        operator,
        List.of(new Expression.ColumnReference(column, type), new Expression.Literal(value, type)),
        DataType.BOOLEAN,
        null);
  }

  static void assertFailure(ErrorCode code, String messagePart, Runnable action) {
    assertThatThrownBy(action::run)
        .hasMessageContaining(messagePart)
        .isInstanceOfSatisfying(
            LinealException.class, e -> assertThat(e.getCode()).isEqualTo(code));
  }
}
