package io.lineal.testing.tables;

import io.lineal.cli.launch.Engine;
import io.lineal.cli.launch.ScratchDirectory;
import io.lineal.cli.launch.StandaloneEngine;
import io.lineal.client.ExplainFormat;
import io.lineal.client.JobRequest;
import io.lineal.client.JobService;
import io.lineal.client.JobState;
import io.lineal.client.JobStatus;
import io.lineal.core.error.LinealException;
import io.lineal.storage.Store;
import io.lineal.storage.StoreMetrics;
import io.lineal.storage.Uris;
import io.lineal.storage.file.FileStore;
import io.lineal.table.catalog.CatalogTable;
import io.lineal.table.iceberg.StoreFileIO;
import io.lineal.table.maintenance.TableMaintenance;
import io.lineal.table.scan.TableResolver;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.apache.iceberg.BaseTable;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.StaticTableOperations;
import org.apache.iceberg.Table;
import org.apache.iceberg.TableMetadata;

/** An engine in this process, whose tables are in the subdirectory {@code warehouse}. */
public final class LinealWarehouse implements AutoCloseable {
  private final Store store = new FileStore(new StoreMetrics());
  private final String uri;
  private final Engine engine;

  public LinealWarehouse(Path directory) throws IOException {
    this(directory, Uris.convertToUri(directory.resolve("warehouse")));
  }

  /** Keeps the tables in the warehouse {@code uri}, which may be a REST catalog. */
  public LinealWarehouse(Path directory, String uri) throws IOException {
    this.uri = uri;
    engine = StandaloneEngine.startInProcess(uri, ScratchDirectory.create(directory), 2);
  }

  public String getUri() {
    return uri;
  }

  public JobStatus runJob(String sql) {
    return runJob(sql, Map.of());
  }

  /** Throws the job's error if it is refused or fails; {@code tables} maps names to paths. */
  public JobStatus runJob(String sql, Map<String, String> tables) {
    return runJob(new JobRequest(sql, tables, uri));
  }

  public JobStatus runJob(JobRequest request) {
    JobService service = engine.getJobService();
    String jobId = service.submitJob(request).jobId();
    JobStatus status = service.followJob(jobId, Duration.ofSeconds(1), _ -> {});
    if (status.state() != JobState.SUCCEEDED) {
      throw new LinealException(
          Objects.requireNonNull(status.errorCode()), String.valueOf(status.errorMessage()));
    }
    return status;
  }

  /** Throws the error with which a submit would be refused. */
  public void planJob(String sql) {
    var _ =
        engine.getJobService().explainJob(new JobRequest(sql, Map.of(), uri), ExplainFormat.TEXT);
  }

  /** Returns the sorted rows, each with {@code |} between its values. */
  public List<String> readRows(String sql) {
    return readRows(sql, Map.of());
  }

  public List<String> readRows(String sql, Map<String, String> tables) {
    return readOrderedRows(sql, tables).stream().sorted().toList();
  }

  public List<String> readOrderedRows(String sql) {
    return readOrderedRows(sql, Map.of());
  }

  private List<String> readOrderedRows(String sql, Map<String, String> tables) {
    List<String> rows = new ArrayList<>();
    engine
        .getJobService()
        .readResult(
            runJob(sql, tables).jobId(),
            0,
            row -> rows.add(row.stream().map(String::valueOf).collect(Collectors.joining("|"))));
    return rows;
  }

  public CatalogTable openCatalog(String table) {
    return new TableResolver(store, Map.of(), uri).getCatalog(table);
  }

  public TableMetadata loadMetadata(String table) {
    return Objects.requireNonNull(openCatalog(table).loadMetadata());
  }

  /** Returns the manifest entries of the current snapshot. */
  public List<DataFile> listFiles(String table) {
    TableMetadata metadata = loadMetadata(table);
    Table view =
        new BaseTable(new StaticTableOperations(metadata, new StoreFileIO(store), null), table);
    List<DataFile> files = new ArrayList<>();
    view.newScan().includeColumnStats().planFiles().forEach(task -> files.add(task.file()));
    return files;
  }

  /** Commits a change as another engine would. */
  public TableMetadata changeMetadata(
      String table, Function<TableMetadata, TableMetadata.Builder> change) {
    TableMetadata base = loadMetadata(table);
    CatalogTable catalog = openCatalog(table);
    if (!catalog.tryCommit(base, change.apply(base).build())) {
      throw new IllegalStateException("Table " + table + " has changed concurrently");
    }
    return loadMetadata(table);
  }

  public TableMaintenance openMaintenance(String table) {
    return new TableMaintenance(store, table, Map.of(), uri);
  }

  @Override
  public void close() throws IOException {
    engine.close();
  }
}
