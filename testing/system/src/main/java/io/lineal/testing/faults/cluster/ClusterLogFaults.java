package io.lineal.testing.faults.cluster;

import io.lineal.client.JobService;
import io.lineal.client.JobSummary;
import io.lineal.storage.Uris;
import io.lineal.testing.faults.history.FaultKind;
import io.lineal.testing.faults.history.HistoryEvent;
import io.lineal.testing.faults.history.HistoryFile;
import io.lineal.testing.process.LinealCommand;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;

/** Backs up and restores the state directory of a cluster on the file store. */
public record ClusterLogFaults(ProxiedCluster cluster, Path state, HistoryFile history)
    implements LogFaults {
  /**
   * What the backup procedure of docs/reference/operations.md omits, apart from results and
   * heartbeats.
   */
  private static final String CHECKPOINT_DIRECTORY = "checkpoints";

  private static final List<String> RESTORED_DIRECTORIES =
      List.of("log", "history-v1", "submission-keys-v1", "jars-v1", "counters-v1");

  private static final long CLEANUP_MILLIS = 1000;

  /** Stopping the coordinators makes the copy atomic, like a snapshot of the file system. */
  @Override
  public void copyLog(Path backup) throws IOException, InterruptedException {
    List<ClusterProcess> nodes = cluster.reserveAllNodes(cluster.getCoordinators());
    List<Long> processIds = nodes.stream().map(node -> node.getProcess().pid()).toList();
    LinealCommand.sendSignal("STOP", processIds);
    try {
      for (String name : RESTORED_DIRECTORIES) {
        Disks.copyFiles(state.resolve(name), backup.resolve(name));
      }
    } finally {
      LinealCommand.sendSignal("CONT", processIds);
      nodes.forEach(ClusterProcess::releaseReservation);
    }
  }

  @Override
  public void restoreLog(Path backup) throws IOException, InterruptedException {
    List<ClusterProcess> nodes = cluster.reserveAllNodes(cluster.getNodes());
    List<FaultKind> kinds = List.of(FaultKind.KILL_ALL_PROCESSES, FaultKind.DAMAGE_CHECKPOINTS);
    List<String> names = nodes.stream().map(ClusterProcess::getName).toList();
    kinds.forEach(
        kind ->
            history.recordEvent(
                new HistoryEvent.Fault(history.getTimeMillis(), kind.name(), names)));
    try {
      nodes.forEach(ClusterProcess::killProcess);
      Disks.deleteFiles(state.resolve(CHECKPOINT_DIRECTORY));
      for (String name : RESTORED_DIRECTORIES) {
        Disks.deleteFiles(state.resolve(name));
        Disks.copyFiles(backup.resolve(name), state.resolve(name));
      }
      for (ClusterProcess node : nodes) {
        node.startIfStopped();
      }
    } finally {
      nodes.forEach(ClusterProcess::releaseReservation);
    }
    kinds.forEach(
        kind ->
            history.recordEvent(new HistoryEvent.FaultEnd(history.getTimeMillis(), kind.name())));
    // The operator lets every pending job continue, so the checker sees what those jobs then do.
    cluster.createClient().acceptMismatches();
  }

  /** The copy has no worker, so its jobs end only by adopting their commits or by cancellation. */
  @Override
  public void runCopy(Path backup) throws IOException, InterruptedException {
    try (ProxiedCluster copy = new ProxiedCluster(backup, Uris.convertToUri(backup), null, 0, "")) {
      JobService client = copy.createClient();
      for (JobSummary job : client.listJobs(100, null)) {
        if (!job.state().isTerminal()) {
          client.cancelJob(job.jobId());
          client.waitForJob(job.jobId(), Duration.ofMinutes(1));
        }
      }
      Thread.sleep(CLEANUP_MILLIS);
    }
  }
}
