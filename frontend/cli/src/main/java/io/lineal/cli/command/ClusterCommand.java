package io.lineal.cli.command;

import io.lineal.cli.launch.ClusterSupervisor;
import io.lineal.cli.launch.LocalCluster;
import io.lineal.cli.launch.LocalCredentials;
import io.lineal.cli.launch.SecurityOptions;
import io.lineal.cli.option.Converters;
import io.lineal.cli.option.NamedTokenOptions;
import io.lineal.cli.option.PoolOptions;
import io.lineal.cli.option.WorkerOptions;
import io.lineal.cli.output.ReportFormat;
import io.lineal.cli.process.TerminalText;
import io.lineal.storage.Uris;
import io.lineal.table.catalog.TableDefinitions;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(name = "cluster", description = "Manages a cluster of processes on this machine.")
@SuppressWarnings("NullAway.Init")
public final class ClusterCommand {
  private static final String FOREGROUND_OPTION = "--foreground";
  private static final int DEFAULT_WORKER_COUNT = 2;

  @Spec CommandSpec command;

  /** The options that all cluster commands share. */
  static final class CommonOptions {
    @Option(
        names = "--directory",
        paramLabel = "DIR",
        required = true,
        description = "Holds the cluster's logs, disks and state.")
    Path directory;

    @Option(names = "--format", defaultValue = "text", description = "text or json.")
    ReportFormat format;

    @Mixin SecurityOptions security;

    LocalCluster getCluster() {
      return new LocalCluster(Uris.normalizePath(directory));
    }
  }

  @Command(
      name = "start",
      description =
          "Starts the processes, and restarts each one that dies; a worker gets an empty disk.")
  void startCluster(
      @Mixin CommonOptions options,
      @Mixin WorkerOptions workers,
      @Mixin PoolOptions pools,
      @Mixin NamedTokenOptions namedTokens,
      @Option(
              names = "--coordinators",
              paramLabel = "N",
              defaultValue = "1",
              converter = Converters.Count.class,
              description = "One leads; the others are standbys.")
          int coordinatorCount,
      @Option(
              names = "--restart-delay",
              paramLabel = "DURATION",
              defaultValue = "2s",
              description = "The time before a dead process restarts.")
          Duration restartDelay,
      @Option(
              names = "--state",
              paramLabel = "DIR",
              description =
                  "The job log, checkpoints and history; local or s3://. By default DIR/state.")
          @Nullable String state,
      @Option(
              names = "--warehouse",
              paramLabel = "DIR",
              description =
                  "The warehouse of jobs and sessions that name none. Without it, Spark Connect sessions use DIR/warehouse.")
          @Nullable String warehouse,
      @Option(
              names = "--connect-port",
              paramLabel = "PORT",
              description =
                  "Where Spark Connect clients connect. By default 15002, or another port if that is taken.")
          @Nullable Integer connectPort,
      @Option(
              names = "--no-warm-up",
              fallbackValue = "true",
              description = "Starts sooner, but the first jobs wait for the JIT compiler.")
          boolean skipWarmUp,
      @Option(
              names = FOREGROUND_OPTION,
              fallbackValue = "true",
              description = "Runs until SIGTERM instead of returning.")
          boolean foreground)
      throws IOException {
    List<String> coordinatorArguments =
        Stream.concat(pools.getArguments().stream(), namedTokens.getArguments().stream()).toList();
    LocalCluster cluster = options.getCluster();
    Files.createDirectories(cluster.directory());
    String stateUri =
        Uris.normalizeUri(state != null ? state : cluster.directory().resolve("state").toString());
    if (foreground) {
      new ClusterSupervisor(
              new ClusterSupervisor.Config(
                  cluster.directory(),
                  stateUri,
                  warehouse == null ? null : TableDefinitions.normalizeWarehouse(warehouse),
                  connectPort,
                  coordinatorCount,
                  coordinatorArguments,
                  workers.getResources(DEFAULT_WORKER_COUNT),
                  restartDelay,
                  !skipWarmUp,
                  options.security.getOrGenerateToken(),
                  options.security.getOrGenerateWorkerSecret(),
                  options.security.getTlsArguments(),
                  options.security.loadTlsContext()))
          .runCluster();
      return;
    }
    List<String> arguments =
        new ArrayList<>(command.root().commandLine().getParseResult().originalArgs());
    arguments.add(FOREGROUND_OPTION);
    cluster.startCluster(arguments, options.security.loadTlsContext());
    LocalCluster.Status status = printStatus(cluster, options);
    String url = status.url();
    // A token that the user supplied may be long-lived, so it is never printed.
    if (options.format == ReportFormat.JSON) {
      return;
    }
    String token = "TOKEN";
    if (options.security.findToken() == null) {
      token = Objects.requireNonNull(LocalCredentials.findCredentials(url)).token();
      System.out.println("Web UI: " + url + "/#/jobs?token=" + token);
    }
    System.out.printf(
        "PySpark: export SPARK_REMOTE='%s/;%stoken=%s'%n",
        status.connectUrl(),
        options.security.getTlsArguments().isEmpty() ? "" : "use_ssl=true;",
        token);
  }

  @Command(name = "status", description = "Prints the leader's URL and the live processes.")
  void printStatus(@Mixin CommonOptions options) throws IOException {
    printStatus(options.getCluster(), options);
  }

  private static LocalCluster.Status printStatus(LocalCluster cluster, CommonOptions options)
      throws IOException {
    LocalCluster.Status status = cluster.getStatus(options.security.loadTlsContext());
    if (options.format == ReportFormat.JSON) {
      TerminalText.printJson(status);
      return status;
    }
    List<List<String>> rows = new ArrayList<>(List.of(List.of("Role", "PID", "Location")));
    status
        .coordinators()
        .forEach(entry -> rows.add(List.of(entry.role(), Long.toString(entry.pid()), entry.url())));
    status
        .workers()
        .forEach(
            entry ->
                rows.add(List.of("worker", Long.toString(entry.pid()), entry.dataDirectory())));
    System.out.print("Cluster URL: " + status.url() + "\n" + TerminalText.formatTable(rows));
    if (status.connectUrl() != null) {
      System.out.println("Spark Connect URL: " + status.connectUrl());
    }
    return status;
  }

  @Command(
      name = "stop",
      description = "Stops the processes. Unfinished jobs continue at the next start.")
  void stopCluster(@Mixin CommonOptions options) throws IOException {
    options.getCluster().stopCluster();
  }
}
