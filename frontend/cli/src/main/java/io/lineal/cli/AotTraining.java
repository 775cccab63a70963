package io.lineal.cli;

import io.lineal.cli.launch.ScratchDirectory;
import io.lineal.cli.option.ClientOptions;
import io.lineal.cli.process.BlockedSignals;
import io.lineal.cli.process.ExitCodes;
import io.lineal.cli.process.Termination;
import io.lineal.cli.process.TextFiles;
import io.lineal.coordinator.Coordinator;
import io.lineal.coordinator.common.CoordinatorConfig;
import io.lineal.rpc.Secret;
import io.lineal.rpc.TransportSecurity;
import io.lineal.storage.Stores;
import io.lineal.storage.Uris;
import io.lineal.worker.Worker;
import io.lineal.worker.WorkerConfig;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/**
 * The training run of the JDK's ahead-of-time cache, which records the classes that it loads and
 * the profiles of the methods that it runs. docs/internals/benchmarks.md describes its jobs.
 */
public final class AotTraining {
  private static final String REPORT_QUERY =
      """
      SELECT c.channel, upper(substring(c.country, 1, 1)) AS initial, date_trunc('day', c.click_ts) AS day,
             count(DISTINCT c.visitor_id) AS visitors, sum(o.revenue * (1 - 0.19)) AS net, avg(c.cost_micros) AS cost,
             rank() OVER (PARTITION BY c.channel ORDER BY count(*) DESC) AS position
      FROM clicks c JOIN orders o ON c.visitor_id = o.visitor_id
      WHERE c.landing_url LIKE '%/p/%' AND o.order_ts >= DATE '2026-12-10'
        AND NOT EXISTS (SELECT 1 FROM hot_visitors h WHERE h.visitor_id = c.visitor_id)
      GROUP BY 1, 2, 3 ORDER BY net DESC LIMIT 10""";

  /** Most other engines write Snappy. */
  private static final String SNAPPY_SCRIPT =
      """
      CREATE TABLE snappy_clicks TBLPROPERTIES ('write.parquet.compression-codec' = 'snappy') AS SELECT * FROM clicks;
      COMMIT;
      INSERT OVERWRITE valid_clicks SELECT * FROM snappy_clicks WHERE is_valid""";

  private AotTraining() {}

  /** The training run of the client's cache. */
  public static final class Client {
    private Client() {}

    /** The arguments are a script, a {@code --report} option and the options of all commands. */
    public static void main(String[] arguments) {
      trainSignalSetup();
      ClientOptions.preloadClient(arguments);
      List<String> options = List.of(arguments).subList(2, arguments.length);
      runCommand(options, "run", arguments[0], arguments[1]);
      runCommand(options, "query", REPORT_QUERY);
      Termination.exitProcess(ExitCodes.SUCCESS);
    }
  }

  /** The arguments are the {@code java} command, without a main class, that runs {@link Client}. */
  public static void main(String[] arguments) throws IOException, InterruptedException {
    trainSignalSetup();
    try (ScratchDirectory scratch = ScratchDirectory.create(null)) {
      Path data = scratch.getPath();
      String job =
          Files.writeString(data.resolve("job.sql"), TextFiles.readResource("training.sql"))
              .toString();
      String report = "--report=" + data.resolve("report.json");
      List<String> simpleOptions = generateInput(data.resolve("simple"), "simple", 1_000_000);
      List<String> options = generateInput(data.resolve("realistic"), "realistic", 500_000);
      runCommand(options, "explain", job);
      runCommand(simpleOptions, "run", job, "--worker-cores=2", "--set=checkpoint=always");
      for (String mode : List.of("never", "exceptions")) {
        runCommand(
            options,
            "run",
            job,
            "--worker-cores=2",
            "--set=scan.late_materialization=" + mode,
            report);
      }
      runCommand(options, "query", REPORT_QUERY);
      runCommand(
          options, "run", Files.writeString(data.resolve("snappy.sql"), SNAPPY_SCRIPT).toString());
      List<String> clientCommand = new ArrayList<>(List.of(arguments));
      clientCommand.addAll(List.of(Client.class.getName(), job, report));
      clientCommand.addAll(options);
      // A cluster usually writes to an object store.
      clientCommand.add("--set=write.favor_compression=always");
      clientCommand.add("--set=scan.late_materialization=exceptions");
      trainCluster(data, clientCommand);
    }
    Stores.preloadProviders();
    Termination.exitProcess(ExitCodes.SUCCESS);
  }

  private static void trainSignalSetup() {
    BlockedSignals.startReceiver(0, _ -> {});
  }

  /** Returns the options of a job that reads the generated tables. */
  private static List<String> generateInput(Path directory, String dataKind, int clickCount) {
    runCommand(
        List.of(),
        "generate",
        "--data=" + dataKind,
        "--clicks=" + clickCount,
        "--output=" + directory);
    List<String> options = new ArrayList<>();
    options.add("--warehouse=" + directory.resolve("warehouse"));
    // The threshold gives these small tables the shuffled joins of large ones.
    options.add("--set=join.broadcast_threshold=128k");
    Stream.of("clicks", "orders", "hot_visitors")
        .forEach(table -> options.add("--table=" + table + "=" + directory.resolve(table)));
    return options;
  }

  /** Covers the election, the HTTP server and a shuffle between two workers. */
  private static void trainCluster(Path directory, List<String> clientCommand)
      throws IOException, InterruptedException {
    InetSocketAddress anyPort = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
    Secret token = Secret.generateRandom();
    Path tokenFile = Files.writeString(directory.resolve("token"), token.revealText());
    TransportSecurity security = new TransportSecurity(Secret.generateRandom(), null);
    CoordinatorConfig.Http http =
        new CoordinatorConfig.Http(
            anyPort, anyPort.getHostString(), new TransportSecurity(token, null), _ -> {});
    CoordinatorConfig config =
        new CoordinatorConfig(
            Uris.convertToUri(directory.resolve("state")),
            null,
            anyPort,
            security,
            http,
            null,
            2,
            Duration.ZERO,
            false);
    try (Stores store = Stores.create();
        Coordinator coordinator = Coordinator.start(config)) {
      WorkerConfig workerConfig =
          WorkerConfig.createLocal(
              List.of(coordinator.getControlAddress()),
              directory.resolve("workers"),
              1,
              Runtime.getRuntime().maxMemory() / 2,
              security);
      try (Worker _ = Worker.startWorker(workerConfig, store);
          Worker _ = Worker.startWorker(workerConfig, store)) {
        List<String> command = new ArrayList<>(clientCommand);
        command.add("--coordinator=" + coordinator.getUrl());
        command.add("--token-file=" + tokenFile);
        checkExitCode(new ProcessBuilder(command).inheritIO().start().waitFor());
      }
    }
  }

  private static void runCommand(List<String> options, String... command) {
    checkExitCode(
        Main.executeCommand(
            Stream.concat(Stream.of(command), options.stream()).toArray(String[]::new)));
  }

  private static void checkExitCode(int exitCode) {
    if (exitCode != ExitCodes.SUCCESS) {
      Termination.exitProcess(exitCode);
    }
  }
}
