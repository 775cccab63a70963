package io.lineal.cli.launch;

import io.lineal.cli.process.TextFiles;
import io.lineal.client.JobRequest;
import io.lineal.client.JobService;
import io.lineal.client.JobStatus;
import io.lineal.coordinator.Coordinator;
import io.lineal.coordinator.common.CoordinatorConfig;
import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import io.lineal.rpc.Addresses;
import io.lineal.rpc.Secret;
import io.lineal.rpc.TransportSecurity;
import io.lineal.storage.Stores;
import io.lineal.storage.Uris;
import io.lineal.table.catalog.CatalogRegistry;
import io.lineal.worker.Worker;
import io.lineal.worker.WorkerConfig;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** A coordinator in this process, with its workers, for the jobs of one command. */
public final class StandaloneEngine implements Engine {
  private static final Duration RESTART_DELAY = Duration.ofSeconds(2);
  private static final int MAX_START_FAILURE_COUNT = 3;

  private final ScratchDirectory scratch;
  private final boolean recordsKeys;
  private final Coordinator coordinator;
  private final List<SupervisedProcess> workerProcesses = new ArrayList<>();
  private final Stores workerStore = Stores.create();
  private @Nullable Worker inProcessWorker;

  private StandaloneEngine(
      @Nullable String warehouse,
      ScratchDirectory scratch,
      TransportSecurity security,
      int slotCount)
      throws IOException {
    this.scratch = scratch;
    this.recordsKeys = hasDurableState(warehouse);
    Function<String, Coordinator> starter =
        rootUri ->
            Coordinator.start(CoordinatorConfig.createStandalone(rootUri, security, slotCount));
    try {
      if (warehouse != null && hasDurableState(warehouse)) {
        coordinator = starter.apply(warehouse);
      } else {
        // A catalog URL is no store, so the log is local. The logs of other warehouses are not
        // replayed, because that would send this run's credentials to their catalogs.
        String scope = Objects.requireNonNullElse(warehouse, "");
        // A standalone coordinator cleans the abandoned runs in its root when it starts.
        Set<String> recoveredUris = new HashSet<>();
        scratch.cleanAbandonedLogs(
            scope,
            root -> {
              try (Coordinator cleaner = starter.apply(Uris.convertToUri(root))) {
                recoveredUris.addAll(cleaner.getRecoveredTransactionUris());
              }
            });
        coordinator = starter.apply(Uris.convertToUri(scratch.getLogRoot(scope)));
        coordinator.getRecoveredTransactionUris().addAll(recoveredUris);
      }
    } catch (IOException | RuntimeException e) {
      scratch.close();
      throw e;
    }
  }

  public static StandaloneEngine startInProcess(
      @Nullable String warehouse, ScratchDirectory scratch, int coreCount) throws IOException {
    TransportSecurity security = new TransportSecurity(Secret.generateRandom(), null);
    StandaloneEngine engine = new StandaloneEngine(warehouse, scratch, security, coreCount);
    engine.inProcessWorker =
        Worker.startWorker(
            WorkerConfig.createLocal(
                List.of(engine.coordinator.getControlAddress()),
                scratch.getPath().resolve("worker"),
                coreCount,
                Runtime.getRuntime().maxMemory(),
                security),
            engine.workerStore);
    return engine;
  }

  /** Returns once all workers have registered, so that a job's time excludes their start. */
  public static StandaloneEngine startWithProcesses(
      @Nullable String warehouse,
      ScratchDirectory scratch,
      WorkerSpecification resources,
      SecurityOptions securityOptions)
      throws IOException {
    Secret secret = Secret.generateRandom();
    StandaloneEngine engine =
        new StandaloneEngine(
            warehouse,
            scratch,
            new TransportSecurity(secret, securityOptions.loadTlsContext()),
            resources.getSlotCount());
    List<String> arguments = new ArrayList<>(securityOptions.getTlsArguments());
    arguments.add(
        "--coordinator-address=" + Addresses.formatAddress(engine.coordinator.getControlAddress()));
    try {
      for (int index = 0; index < resources.workerCount(); index++) {
        Path directory = scratch.getPath().resolve("worker-" + index);
        SupervisedProcess worker =
            ChildProcesses.createWorker(
                resources, arguments, secret, directory, Path.of(directory + ".log"));
        worker.startSupervising(List.of(), RESTART_DELAY, () -> {});
        engine.workerProcesses.add(worker);
      }
      engine.waitForWorkers();
    } catch (IOException | RuntimeException e) {
      engine.close();
      throw e;
    }
    return engine;
  }

  @Override
  public JobService getJobService() {
    return coordinator.getJobService();
  }

  @Override
  public JobStatus runJob(JobRequest request, Consumer<JobStatus> listener) {
    if (request.submissionKey() != null && !recordsKeys) {
      throw new LinealException(
          ErrorCode.INVALID_ARGUMENT,
          "--submission-key needs --coordinator, or `lineal run` with a --warehouse directory that records the key");
    }
    return Engine.super.runJob(request, listener);
  }

  static boolean hasDurableState(@Nullable String warehouse) {
    return warehouse != null && !CatalogRegistry.isCatalogUrl(warehouse);
  }

  /** Sends SIGKILL to a worker, which then restarts with an empty disk. Returns its process id. */
  public long killWorker(int index) {
    return workerProcesses.get(index).getProcess().destroyForcibly().pid();
  }

  /** Stops the workers first, so that none writes after the coordinator's last cleanup. */
  @Override
  public void close() throws IOException {
    try (scratch;
        coordinator;
        workerStore) {
      workerProcesses.stream()
          .map(SupervisedProcess::killProcess)
          .toList()
          .forEach(CompletableFuture::join);
      if (inProcessWorker != null) {
        inProcessWorker.close();
      }
    }
  }

  private void waitForWorkers() throws IOException {
    Polling.waitUntil(
        workerProcesses.size() + " workers to register",
        () -> {
          for (SupervisedProcess worker : workerProcesses) {
            if (worker.getExitCount() >= MAX_START_FAILURE_COUNT) {
              throw new LinealException(
                  ErrorCode.INTERNAL,
                  "A worker cannot start:\n" + TextFiles.readText(worker.getLogFile()));
            }
          }
          return getJobService().getClusterStatus().workers().size() >= workerProcesses.size();
        });
  }
}
