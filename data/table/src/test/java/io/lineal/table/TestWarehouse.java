package io.lineal.table;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import io.lineal.core.expression.Expression;
import io.lineal.core.file.DataFile;
import io.lineal.core.file.ExportFormat;
import io.lineal.core.file.FileFormat;
import io.lineal.core.plan.Settings;
import io.lineal.core.table.DataFileName;
import io.lineal.core.table.JobLayout;
import io.lineal.core.table.OutputFiles;
import io.lineal.core.table.OutputManifest;
import io.lineal.core.table.TableCommit;
import io.lineal.core.table.TableScan;
import io.lineal.core.table.TableTarget;
import io.lineal.core.table.TableTarget.WriteMode;
import io.lineal.core.table.TableUpdate;
import io.lineal.core.table.TableVersion;
import io.lineal.core.type.DataType;
import io.lineal.core.type.Field;
import io.lineal.storage.Store;
import io.lineal.storage.Uris;
import io.lineal.table.catalog.directory.DirectoryTable;
import io.lineal.table.commit.IcebergCatalog;
import io.lineal.table.maintenance.JobCleaner;
import io.lineal.table.maintenance.TableMaintenance;
import io.lineal.table.planning.WarehouseCatalog;
import io.lineal.table.write.BatchManifests;
import io.lineal.table.write.StagingOperations;
import io.lineal.transaction.JobIdentity;
import io.lineal.transaction.Outcome;
import io.lineal.transaction.StepResult;
import io.lineal.transaction.Transaction;
import io.lineal.transaction.TransactionContext;
import io.lineal.transaction.TransactionOwner;
import io.lineal.transaction.TransactionRecord;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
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
import java.util.stream.LongStream;
import java.util.zip.CRC32C;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.SnapshotUpdate;
import org.apache.iceberg.Table;
import org.apache.iceberg.TableMetadata;
import org.jspecify.annotations.Nullable;

/** A warehouse whose data files are opaque bytes, for tests of metadata alone. */
public class TestWarehouse {
  static final List<Field> SCHEMA =
      List.of(new Field("id", DataType.BIGINT), new Field("region", DataType.STRING));
  private static final AtomicInteger LAST_FILE_NUMBER = new AtomicInteger();

  final Store store;
  final String location;
  private final Map<List<DataFile>, List<OutputManifest>> manifestsByBatch =
      new ConcurrentHashMap<>();
  private final Map<String, List<String>> transactionUrisByJob = new ConcurrentHashMap<>();
  private final Map<String, List<TableCommit>> commitsByJob = new ConcurrentHashMap<>();

  public TestWarehouse(Store store, String location) {
    this.store = store;
    this.location = location;
  }

  /** Returns this warehouse with a store that first shows each request's first argument. */
  TestWarehouse interceptRequests(Consumer<String> interceptor) {
    InvocationHandler handler =
        (_, method, arguments) -> {
          interceptor.accept(String.valueOf(arguments[0]));
          return forwardRequest(method, arguments);
        };
    return wrapStore(handler);
  }

  /** Returns this warehouse with a store that replaces an object despite If-None-Match. */
  TestWarehouse ignorePutIfAbsent() {
    InvocationHandler handler =
        (_, method, arguments) -> {
          if (method.getName().equals("putIfAbsent")) {
            store.putObject((String) arguments[0], List.of(ByteBuffer.wrap((byte[]) arguments[1])));
            return true;
          }
          return forwardRequest(method, arguments);
        };
    return wrapStore(handler);
  }

  private Object forwardRequest(Method method, Object[] arguments) throws Throwable {
    try {
      return method.invoke(store, arguments);
    } catch (InvocationTargetException e) {
      throw e.getCause();
    }
  }

  private TestWarehouse wrapStore(InvocationHandler handler) {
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

  public TableTarget planWrite(WriteMode mode, String... partitionColumns) {
    return createCatalog()
        .planWrite(
            "t",
            mode,
            SCHEMA,
            partitionColumns.length == 0 ? null : List.of(partitionColumns),
            false);
  }

  /** Stages a file with one row, whose first column is {@code id}. */
  public DataFile stageFile(TableTarget target, String jobId, long id, String... partitionValues) {
    byte[] content = Long.toString(id).getBytes(StandardCharsets.UTF_8);
    CRC32C checksum = new CRC32C();
    checksum.update(content);
    String uri =
        JobLayout.getDataDirectory(target, jobId)
            + "/"
            + LAST_FILE_NUMBER.incrementAndGet()
            + new DataFileName(DataFileName.computeTableTag(target), (int) checksum.getValue())
                .formatSuffix();
    store.putObject(uri, List.of(ByteBuffer.wrap(content)));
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

  static TransactionContext createContext(Store store) {
    return new TransactionContext(store, new IcebergCatalog(store), _ -> false, () -> 0);
  }

  /** Returns what one batch with {@code files}, which one job has staged, would report. */
  List<OutputManifest> writeManifests(TableTarget target, DataFile... files) {
    if (files.length == 0) {
      return List.of();
    }
    String jobId = files[0].uri().replaceAll(".*/lineal-([^/]+)/[^/]+", "$1");
    return manifestsByBatch.computeIfAbsent(
        List.of(files),
        batch ->
            BatchManifests.writeManifests(store, target, jobId, getCommits(jobId).size(), batch));
  }

  TableUpdate createUpdate(TableTarget target, DataFile... files) {
    return createUpdate(
        target, OutputFiles.createForTable(writeManifests(target, files), List.of()));
  }

  static TableUpdate createUpdate(TableTarget target, OutputFiles files) {
    return new TableUpdate.DataChange(target, files, Map.of(2, 77L));
  }

  /** Returns the record of the transaction that follows the job's logged commits. */
  TransactionRecord createRecord(String jobId, List<TableScan> inputs, TableUpdate... updates) {
    int index = getCommits(jobId).size();
    List<String> uris = transactionUrisByJob.computeIfAbsent(jobId, _ -> new ArrayList<>());
    if (uris.size() == index) {
      uris.add(JobLayout.getTransactionDirectory(updates[0].target(), jobId, index));
    }
    return new TransactionRecord(
        new JobIdentity(jobId, null, "", "", List.copyOf(uris)),
        index,
        0,
        "",
        List.of(updates),
        inputs,
        List.copyOf(getCommits(jobId)));
  }

  PendingCommit prepareCommit(TableTarget target, String jobId, DataFile... files) {
    return new PendingCommit(store, createRecord(jobId, List.of(), createUpdate(target, files)));
  }

  Outcome commitRecord(TransactionRecord record) {
    return new Transaction(createContext(store), record.getUri()).commit(record);
  }

  /** Runs one step of a job's first leader, for which no failure is brief. */
  StepResult runOwnerStep(TableTarget target, String jobId, DataFile... files) {
    TransactionRecord record = createRecord(jobId, List.of(), createUpdate(target, files));
    return new TransactionOwner(
            createContext(store),
            record.getUri(),
            TransactionOwner.History.UNINTERRUPTED,
            _ -> true)
        .commitTransaction("", () -> record);
  }

  public TableCommit commitFiles(TableTarget target, String jobId, DataFile... files) {
    TableCommit commit =
        commitRecord(createRecord(jobId, List.of(), createUpdate(target, files)))
            .commits()
            .getFirst();
    getCommits(jobId).add(commit);
    return commit;
  }

  /** Cleans a job whose log has {@code commits}, and may be a restored one. */
  public int cleanJob(String jobId, List<TableTarget> targets, List<TableCommit> commits) {
    return cleanJob(jobId, targets, commits, JobCleaner.LogState.RESUMED);
  }

  int cleanJob(
      String jobId,
      List<TableTarget> targets,
      List<TableCommit> commits,
      JobCleaner.LogState logState) {
    List<String> uris =
        transactionUrisByJob.getOrDefault(
            jobId, List.of(JobLayout.getTransactionDirectory(targets.getFirst(), jobId, 0)));
    return new JobCleaner(store)
        .cleanTables(
            new JobCleaner.Job(
                jobId,
                targets,
                commits,
                uris,
                logState,
                logState == JobCleaner.LogState.UNINTERRUPTED));
  }

  /** Omits the objects of transactions, which stay. */
  public List<String> listFiles(String directoryUri) {
    return store.listObjects(directoryUri).stream()
        .map(Store.ObjectInfo::uri)
        .filter(uri -> !JobLayout.isTransactionObject(uri))
        .toList();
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
    DirectoryTable catalog = openDirectoryCatalog();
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
    DirectoryTable catalog = openDirectoryCatalog();
    TableMetadata base = catalog.loadMetadata();
    TableMetadata updated = change.apply(TableMetadata.buildFrom(base)).build();
    assertThat(catalog.tryCommit(base, updated)).isTrue();
  }

  private DirectoryTable openDirectoryCatalog() {
    return new DirectoryTable(store, Uris.normalizeUri(location) + "/t");
  }

  public List<Long> readIds() {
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

  public static void assertFailure(ErrorCode code, String messagePart, Runnable action) {
    assertThatThrownBy(action::run)
        .hasMessageContaining(messagePart)
        .isInstanceOfSatisfying(
            LinealException.class, e -> assertThat(e.getCode()).isEqualTo(code));
  }

  /** Commits one CSV file per id, from {@code firstId} on, to the staging table of an export. */
  TableTarget commitExport(
      String destinationUri, ExportFormat.Mode mode, String jobId, long firstId, int fileCount) {
    TableTarget target =
        createCatalog()
            .findMetastore()
            .getExports()
            .planExport(
                destinationUri,
                SCHEMA,
                new ExportFormat(FileFormat.CSV, "uncompressed", null, false, mode, List.of(), 0));
    commitFiles(
        target,
        jobId,
        LongStream.range(firstId, firstId + fileCount)
            .mapToObj(id -> stageFile(target, jobId, id))
            .toArray(DataFile[]::new));
    return target;
  }
}
