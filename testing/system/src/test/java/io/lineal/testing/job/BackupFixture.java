package io.lineal.testing.job;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.lineal.backup.Backup;
import io.lineal.backup.Restore;
import io.lineal.client.JobRequest;
import io.lineal.client.JobService;
import io.lineal.client.JobState;
import io.lineal.client.JobStatus;
import io.lineal.client.Mismatch;
import io.lineal.coordinator.Coordinator;
import io.lineal.coordinator.common.CoordinatorConfig;
import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import io.lineal.fixtures.RestCatalogServer;
import io.lineal.rpc.Secret;
import io.lineal.rpc.TransportSecurity;
import io.lineal.storage.Store;
import io.lineal.storage.Stores;
import io.lineal.storage.Uris;
import io.lineal.storage.file.Directories;
import io.lineal.table.catalog.rest.RestCatalogClient;
import io.lineal.table.catalog.rest.RestClient;
import io.lineal.worker.Worker;
import io.lineal.worker.WorkerConfig;
import java.io.IOException;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.apache.iceberg.catalog.Namespace;
import org.apache.iceberg.catalog.TableIdentifier;
import org.assertj.core.api.ThrowableAssert;

/** A cluster in this process, with backups whose requests a test can interleave with its jobs. */
final class BackupFixture implements AutoCloseable {
  /** Runs before each request of a store. */
  interface RequestListener {
    void observeRequest(String methodName, String uri) throws Exception;
  }

  static final Duration JOB_TIMEOUT = Duration.ofMinutes(2);

  final Stores store;
  final Map<String, String> roots = new LinkedHashMap<>();
  private final Map<String, String> environment;
  private final Path directory;
  private final TransportSecurity security = new TransportSecurity(Secret.generateRandom(), null);
  private Coordinator coordinator;
  private Worker worker;
  private int backupCount;

  BackupFixture(
      Path directory, Map<String, String> environment, String stateUri, String warehouse) {
    this.directory = directory;
    this.environment = environment;
    this.store = Stores.create(environment);
    roots.put(Backup.STATE, stateUri);
    roots.put(Backup.WAREHOUSE, warehouse);
  }

  static Store listenToStore(Store delegate, RequestListener listener) {
    InvocationHandler handler =
        (_, method, arguments) -> {
          listener.observeRequest(method.getName(), arguments[0].toString());
          try {
            return method.invoke(delegate, arguments);
          } catch (InvocationTargetException e) {
            throw e.getCause();
          }
        };
    return (Store)
        Proxy.newProxyInstance(Store.class.getClassLoader(), new Class<?>[] {Store.class}, handler);
  }

  void startCoordinator() throws InterruptedException {
    coordinator =
        Coordinator.start(
            new CoordinatorConfig(
                roots.get(Backup.STATE),
                null,
                new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
                security,
                null,
                roots.get(Backup.WAREHOUSE),
                2,
                Duration.ofDays(1),
                false),
            Stores.create(environment));
    while (!coordinator.isLeader()) {
      Thread.sleep(10);
    }
  }

  void startWorker() {
    startWorker(store);
  }

  void startWorker(Store workerStore) {
    worker =
        Worker.startWorker(
            WorkerConfig.createLocal(
                List.of(coordinator.getControlAddress()),
                directory.resolve("worker"),
                2,
                256 << 20,
                security),
            workerStore);
  }

  void startCluster() throws InterruptedException {
    startCoordinator();
    startWorker();
  }

  void stopCluster() {
    if (worker != null) {
      worker.close();
      worker = null;
    }
    if (coordinator != null) {
      coordinator.close();
      coordinator = null;
    }
  }

  /** Removes the tables and views of a namespace, as an operator does before a restore. */
  static void emptyNamespace(RestCatalogServer catalog, String level) {
    RestCatalogClient client = new RestCatalogClient(catalog.getUrl());
    Namespace namespace = Namespace.of(level);
    for (String name : client.listTables(namespace)) {
      RestClient.deleteResource(client.openTable(TableIdentifier.of(namespace, name)).getAddress());
    }
    for (String name : client.listViews(namespace)) {
      RestClient.deleteResource(
          Uris.resolveUri(catalog.getUrl(), "v1/namespaces/" + namespace + "/views/" + name));
    }
  }

  JobService getService() {
    return coordinator.getJobService();
  }

  JobStatus submitJob(String sql, String key) {
    return getService().submitJob(new JobRequest(sql, Map.of(), null).withSubmissionKey(key));
  }

  JobStatus waitForSuccess(JobStatus job) {
    JobStatus status = getService().waitForJob(job.jobId(), JOB_TIMEOUT);
    assertThat(status.state())
        .as(status.sql() + status.errorMessage())
        .isEqualTo(JobState.SUCCEEDED);
    return status;
  }

  JobStatus runJob(String sql) {
    return waitForSuccess(submitJob(sql, null));
  }

  /** Returns null if a table of {@code sql} is missing. */
  String queryRows(String sql) {
    List<List<Object>> rows = new ArrayList<>();
    try {
      getService().readResult(runJob(sql).jobId(), 0, rows::add);
    } catch (LinealException e) {
      if (e.getCode() != ErrorCode.TABLE_NOT_FOUND) {
        throw e;
      }
      return null;
    }
    return rows.toString();
  }

  List<Mismatch.Kind> listMismatches() {
    return getService().listMismatches().stream().map(Mismatch::kind).toList();
  }

  /** Fails unless there is a mismatch, and none remains after its acceptance. */
  void acceptMismatches() {
    assertThat(getService().acceptMismatches()).isNotEmpty();
    assertThat(listMismatches()).isEmpty();
  }

  /** Returns once the leader has suspended the job. Fails if the job ends instead. */
  void waitForSuspension(String jobId) {
    JobStatus status;
    do {
      status = getService().waitForJob(jobId, Duration.ofMillis(10));
      assertThat(status.state().isTerminal()).as(status.state() + " " + status.sql()).isFalse();
    } while (status.timeline().stream().noneMatch(event -> event.kind().equals("MISMATCH")));
    assertThat(getService().listMismatches().getFirst().waitingJobIds()).contains(jobId);
  }

  /** Cancels a suspended job, as an operator does who knows that it had ended. */
  JobStatus cancelSuspendedJob(String jobId) {
    waitForSuspension(jobId);
    getService().cancelJob(jobId);
    return getService().waitForJob(jobId, JOB_TIMEOUT);
  }

  static void assertKeyWaits(ThrowableAssert.ThrowingCallable submit) {
    assertThatThrownBy(submit)
        .hasFieldOrPropertyWithValue("code", ErrorCode.OUTCOME_UNKNOWN)
        .hasMessageContaining("lineal mismatch status");
  }

  /** Stops the cluster, and copies a local directory of a backup as another tool would. */
  void copyFromBackup(String backupUri, String name) throws IOException {
    stopCluster();
    Path target = Uris.convertToPath(roots.get(name));
    Directories.deleteRecursively(target);
    Path source = Uris.convertToPath(backupUri).resolve(name);
    try (Stream<Path> files = Files.walk(source)) {
      for (Path file : files.toList()) {
        Files.copy(
            file, target.resolve(source.relativize(file)), StandardCopyOption.COPY_ATTRIBUTES);
      }
    }
  }

  /** Returns the backup's URI. */
  String createBackup(RequestListener listener) {
    String backupUri = Uris.convertToUri(directory.resolve("backup-" + ++backupCount));
    Backup.createBackup(listenToStore(store, listener), roots, backupUri);
    return backupUri;
  }

  /** Stops the cluster, and replaces the directories {@code names} by those of a backup. */
  void restoreBackup(String backupUri, String... names) throws IOException {
    stopCluster();
    Map<String, String> selected = new LinkedHashMap<>(roots);
    selected.keySet().removeIf(name -> names.length > 0 && !List.of(names).contains(name));
    for (String uri : selected.values()) {
      if (Uris.isLocal(uri)) {
        Directories.deleteRecursively(Uris.convertToPath(uri));
      } else if (uri.startsWith("s3://")) {
        store.deleteObjects(store.listObjects(uri).stream().map(Store.ObjectInfo::uri).toList());
      }
    }
    new Restore(store, backupUri).restoreFiles(selected);
  }

  @Override
  public void close() {
    stopCluster();
    store.close();
  }
}
