package io.lineal.cli.launch;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import io.lineal.client.ClusterStatus;
import io.lineal.client.LinealClient;
import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import io.lineal.storage.file.Directories;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;
import javax.net.ssl.SSLContext;
import org.jspecify.annotations.Nullable;

/** Starts, inspects and stops the cluster that a directory describes. */
public record LocalCluster(Path directory) {
  /** The output of {@code cluster status}; it lists the processes that are alive. */
  public record Status(
      String url,
      @Nullable String connectUrl,
      List<CoordinatorEntry> coordinators,
      List<WorkerEntry> workers) {}

  public record CoordinatorEntry(long pid, String role, String url) {}

  public record WorkerEntry(long pid, String dataDirectory) {}

  private static final Duration STATUS_TIMEOUT = Duration.ofSeconds(10);

  /** Starts a supervisor with {@code arguments} and waits until all its workers have registered. */
  public void startCluster(List<String> arguments, @Nullable SSLContext tls) throws IOException {
    try (FileChannel startLock = lockStart()) {
      startSupervisor(arguments, tls, startLock);
    }
  }

  /**
   * Makes {@link #stopCluster} wait until the returned channel is closed, because a stop finds no
   * process before the state is saved. The command and its supervisor share the lock.
   */
  FileChannel lockStart() throws IOException {
    FileChannel channel = FileChannel.open(getStartLockFile(), CREATE, READ, WRITE);
    channel.lock(0, Long.MAX_VALUE, true);
    return channel;
  }

  private void startSupervisor(
      List<String> arguments, @Nullable SSLContext tls, FileChannel startLock) throws IOException {
    ClusterState previous = findState();
    if (previous != null && previous.supervisor().findProcess().isPresent()) {
      throw new LinealException(
          ErrorCode.INVALID_ARGUMENT, "A cluster already runs in " + directory);
    }
    stopProcesses();
    Path logFile = getLogFile("supervisor");
    Files.deleteIfExists(logFile);
    ProcessBuilder command =
        ChildProcesses.createCommand(
            List.of("-Xmx64m", "-XX:ParallelGCThreads=1"), arguments, logFile);
    // In a session of its own, the cluster survives the terminal that started it.
    command.command().addFirst("setsid");
    StartLog coordinatorLog = StartLog.skipExistingText(getLogFile("coordinator-0"));
    Process supervisor = command.start();
    try {
      Polling.waitUntil(
          "the supervisor in " + directory + " to start",
          () -> !supervisor.isAlive() || findState() != null);
      startLock.close();
      Polling.waitUntil(
          "the cluster in " + directory + " to start",
          () -> {
            if (!supervisor.isAlive()) {
              throw new StartLog(logFile, 0).createExitError("cluster");
            }
            ClusterState state = findState();
            return state != null && isReady(state, tls, coordinatorLog);
          });
    } catch (LinealException e) {
      supervisor.destroy();
      throw e;
    }
  }

  public Status getStatus(@Nullable SSLContext tls) {
    ClusterState state = findState();
    if (state == null || state.supervisor().findProcess().isEmpty()) {
      throw new LinealException(
          ErrorCode.COORDINATOR_UNAVAILABLE, "No cluster runs in " + directory);
    }
    String leaderUrl =
        fetchClusterStatus(state, tls, STATUS_TIMEOUT)
            .flatMap(
                status ->
                    status.coordinators().stream()
                        .filter(ClusterStatus.CoordinatorStatus::leader)
                        .findFirst())
            .map(ClusterStatus.CoordinatorStatus::url)
            .orElse(null);
    // Processes may have restarted while the request waited for a leader.
    ClusterState current = Objects.requireNonNullElse(findState(), state);
    return new Status(
        Objects.requireNonNullElse(leaderUrl, state.getUrls().getFirst()),
        state.connectUrl(),
        listAlive(current.coordinators())
            .map(
                member ->
                    new CoordinatorEntry(
                        member.pid(),
                        member.location().equals(leaderUrl) ? "leader" : "standby",
                        member.location()))
            .toList(),
        listAlive(current.workers())
            .map(member -> new WorkerEntry(member.pid(), member.location()))
            .toList());
  }

  /** Stops all processes. Unfinished jobs continue at the next start. */
  public void stopCluster() throws IOException {
    if (Files.exists(getStartLockFile())) {
      try (FileChannel channel = FileChannel.open(getStartLockFile(), WRITE)) {
        channel.lock();
      }
    }
    stopProcesses();
  }

  private void stopProcesses() throws IOException {
    ClusterState state = findState();
    if (state == null) {
      return;
    }
    state.supervisor().findProcess().ifPresent(ProcessHandle::destroy);
    Polling.waitUntil("the supervisor to exit", () -> state.supervisor().findProcess().isEmpty());
    for (ClusterState.Member member :
        Stream.concat(state.coordinators().stream(), state.workers().stream()).toList()) {
      member.findProcess().ifPresent(ProcessHandle::destroyForcibly);
      Polling.waitUntil(
          "process " + member.pid() + " to exit", () -> member.findProcess().isEmpty());
    }
    for (ClusterState.Member worker : state.workers()) {
      Directories.deleteRecursively(directory.resolve(Path.of(worker.location()).getFileName()));
    }
    for (String url : state.getUrls()) {
      LocalCredentials.deleteCredentials(url);
    }
    Files.deleteIfExists(getStateFile());
  }

  Path getLogFile(String processName) throws IOException {
    // An error message can quote SQL and row values.
    Path logDirectory = Directories.createPrivateDirectory(directory.resolve("logs"));
    Directories.restrictExistingDirectory(logDirectory);
    return logDirectory.resolve(processName + ".log");
  }

  void saveState(ClusterState state) {
    try {
      LocalFiles.writePrivateJson(getStateFile(), state);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private boolean isReady(ClusterState state, @Nullable SSLContext tls, StartLog coordinatorLog) {
    if (listAlive(state.coordinators()).findAny().isEmpty()) {
      throw coordinatorLog.createExitError("coordinator");
    }
    coordinatorLog.checkStateSupported();
    return fetchClusterStatus(state, tls, Duration.ZERO)
        .filter(status -> status.workers().size() >= state.workers().size())
        .isPresent();
  }

  private static Optional<ClusterStatus> fetchClusterStatus(
      ClusterState state, @Nullable SSLContext tls, Duration timeout) {
    String token =
        LocalCredentials.findAnyCredentials(state.getUrls())
            .map(LocalCredentials::token)
            .orElse(null);
    try {
      return Optional.of(
          LinealClient.createWithTokenSupplier(state.getUrls(), () -> token, tls, timeout)
              .getClusterStatus());
    } catch (LinealException e) {
      if (e.getCode() != ErrorCode.COORDINATOR_UNAVAILABLE) {
        throw e;
      }
      return Optional.empty();
    }
  }

  private static Stream<ClusterState.Member> listAlive(List<ClusterState.Member> members) {
    return members.stream().filter(member -> member.findProcess().isPresent());
  }

  /** Returns null also for a copy of another directory's file, which names that one's processes. */
  private @Nullable ClusterState findState() {
    ClusterState state = readState();
    return state == null || isCopy(state) ? null : state;
  }

  private boolean isCopy(ClusterState state) {
    Path originalDirectory = Path.of(state.supervisor().location());
    try {
      if (Files.isSameFile(originalDirectory, directory)) {
        return false;
      }
    } catch (NoSuchFileException _) {
      // The directory has been moved.
      return false;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    // Live processes that the original path does not name show that it was reused after a move.
    ClusterState original =
        Files.isDirectory(originalDirectory)
            ? new LocalCluster(originalDirectory).readState()
            : null;
    return (original != null && original.supervisor().equals(state.supervisor()))
        || Stream.of(List.of(state.supervisor()), state.coordinators(), state.workers())
            .flatMap(LocalCluster::listAlive)
            .findAny()
            .isEmpty();
  }

  private @Nullable ClusterState readState() {
    return LocalFiles.readJson(getStateFile(), ClusterState.class);
  }

  private Path getStateFile() {
    return directory.resolve("cluster.json");
  }

  private Path getStartLockFile() {
    return directory.resolve("start.lock");
  }
}
