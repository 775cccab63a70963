package io.lineal.testing.process;

import io.lineal.cli.launch.LocalCluster;
import io.lineal.cli.launch.LocalCredentials;
import io.lineal.client.ClusterStatus;
import io.lineal.client.JobService;
import io.lineal.client.LinealClient;
import io.lineal.core.Serialization;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;

/** A cluster of separate processes, started by {@code lineal cluster start}. */
public final class ProcessCluster implements AutoCloseable {
  private static final Duration REGISTRATION_TIMEOUT = Duration.ofMinutes(2);

  private final LinealCommand command;
  private final String directoryOption;
  private final LocalCluster.Status initialStatus;

  /** Starts the cluster; {@code options} are those of {@code cluster start}. */
  public ProcessCluster(LinealCommand command, Path directory, String... options) {
    this.command = command;
    this.directoryOption = "--directory=" + directory;
    this.initialStatus =
        readStatus(
            Stream.concat(
                    Stream.of("cluster", "start", directoryOption, "--format=json", "--no-warm-up"),
                    Stream.of(options))
                .toList());
  }

  public String getUrl() {
    return initialStatus.url();
  }

  public String getConnectUrl() {
    return Objects.requireNonNull(initialStatus.connectUrl());
  }

  public LocalCluster.Status getStatus() {
    return readStatus(List.of("cluster", "status", directoryOption, "--format=json"));
  }

  public JobService createClient() {
    LocalCredentials credentials =
        Objects.requireNonNull(LocalCredentials.findCredentials(getUrl()));
    return new LinealClient(credentials.urls(), credentials.token());
  }

  /** Waits until every worker runs and is registered, and returns their process ids. */
  public List<Long> waitForWorkers() throws InterruptedException {
    int workerCount = initialStatus.workers().size();
    JobService client = createClient();
    long startNanos = System.nanoTime();
    while (System.nanoTime() - startNanos < REGISTRATION_TIMEOUT.toNanos()) {
      List<Long> processIds =
          getStatus().workers().stream().map(LocalCluster.WorkerEntry::pid).toList();
      List<ClusterStatus.WorkerStatus> registered = client.getClusterStatus().workers();
      if (processIds.size() == workerCount
          && registered.size() == workerCount
          && registered.stream().allMatch(worker -> worker.state().equals("ACTIVE"))) {
        return processIds;
      }
      Thread.sleep(100);
    }
    throw new IllegalStateException(
        "Fewer than " + workerCount + " workers registered within " + REGISTRATION_TIMEOUT);
  }

  @Override
  public void close() {
    command.runCommand("cluster", "stop", directoryOption).getCheckedOutput();
  }

  private LocalCluster.Status readStatus(List<String> arguments) {
    try {
      return Serialization.JSON.readValue(
          command.runCommand(arguments).getCheckedOutput(), LocalCluster.Status.class);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
