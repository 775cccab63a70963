package io.lineal.cli.launch;

import io.lineal.storage.file.Directories;
import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** A child process that is restarted, with an empty data directory, whenever it exits. */
final class SupervisedProcess {
  private static final System.Logger LOG = System.getLogger(SupervisedProcess.class.getName());

  private final ProcessBuilder command;
  private final @Nullable Path dataDirectory;
  private @Nullable Process process;
  private boolean stopped;
  private int exitCount;

  SupervisedProcess(ProcessBuilder command, @Nullable Path dataDirectory) {
    this.command = command;
    this.dataDirectory = dataDirectory;
  }

  /**
   * Starts the process with {@code firstStartArguments} appended; {@code onRestart} runs after each
   * later start. The process is killed if the calling thread ends.
   */
  void startSupervising(List<String> firstStartArguments, Duration restartDelay, Runnable onRestart)
      throws IOException {
    List<String> arguments = List.copyOf(command.command());
    command.command().addAll(firstStartArguments);
    startProcess();
    command.command(arguments);
    Thread.ofPlatform()
        .daemon()
        .name("supervisor")
        .start(
            () -> {
              try {
                while (waitForExit()) {
                  Thread.sleep(restartDelay);
                  restartProcess(onRestart);
                }
              } catch (InterruptedException _) {
                Thread.currentThread().interrupt();
              }
            });
  }

  /** Kills the process for good, and returns a future of its exit. */
  synchronized CompletableFuture<Process> killProcess() {
    stopped = true;
    return getProcess().destroyForcibly().onExit();
  }

  synchronized Process getProcess() {
    return Objects.requireNonNull(process);
  }

  synchronized int getExitCount() {
    return exitCount;
  }

  @Nullable Path getDataDirectory() {
    return dataDirectory;
  }

  Path getLogFile() {
    return command.redirectOutput().file().toPath();
  }

  private boolean waitForExit() throws InterruptedException {
    getProcess().waitFor();
    synchronized (this) {
      exitCount++;
      return !stopped;
    }
  }

  private void restartProcess(Runnable onRestart) {
    try {
      startProcess();
      onRestart.run();
    } catch (IOException | UncheckedIOException e) {
      LOG.log(
          System.Logger.Level.WARNING,
          "Cannot restart the process that logs to " + getLogFile(),
          e);
    }
  }

  private synchronized void startProcess() throws IOException {
    if (!stopped) {
      if (dataDirectory != null) {
        Directories.deleteRecursively(dataDirectory);
      }
      // A JVM cannot start in a deleted directory, and a cluster outlives its working directory.
      File workingDirectory = new File(System.getProperty("user.dir"));
      process =
          command
              .directory(workingDirectory.isDirectory() ? workingDirectory : new File("/"))
              .start();
    }
  }
}
