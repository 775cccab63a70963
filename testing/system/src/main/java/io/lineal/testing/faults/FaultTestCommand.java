package io.lineal.testing.faults;

import io.lineal.client.JobState;
import io.lineal.testing.faults.check.HistoryChecker;
import io.lineal.testing.faults.check.HistorySummary;
import io.lineal.testing.faults.history.CommitFaultKind;
import io.lineal.testing.faults.history.FaultKind;
import io.lineal.testing.faults.history.History;
import io.lineal.testing.faults.history.HistoryEvent;
import io.lineal.testing.faults.history.HistoryFile;
import io.lineal.testing.faults.workload.ReferenceEngine;
import io.lineal.testing.faults.workload.Workload;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** The options of {@code bin/fault-test}. */
@Command(
    name = "fault-test",
    showDefaultValues = true,
    sortOptions = false,
    usageHelpWidth = 110,
    description = {
      "Runs concurrent jobs and table readers while processes, disks and connections fail, records what the"
          + " clients sent and received in DIR/history.jsonl, and checks it against promises P1 to P5.",
      "Exits with 0 if no promise was violated, and with 1 otherwise."
    })
@SuppressWarnings("NullAway.Init")
public final class FaultTestCommand implements Callable<Integer> {
  enum StoreKind {
    FILE,
    MINIO
  }

  @Option(
      names = "--directory",
      paramLabel = "DIR",
      required = true,
      description = "A new directory for the history, logs and data.")
  Path directory;

  @Option(names = "--jobs", paramLabel = "N", description = "The number of jobs.")
  int jobCount = 56;

  @Option(
      names = "--duration",
      paramLabel = "DURATION",
      description = "No job starts after this time, such as PT5M.")
  Duration duration = Duration.ofHours(24);

  @Option(names = "--clients", paramLabel = "N", description = "The number of concurrent jobs.")
  int clientCount = 4;

  @Option(
      names = "--clicks",
      paramLabel = "N",
      description = "The rows of the largest input table.")
  long clickCount = 300_000;

  @Option(
      names = "--seed",
      paramLabel = "N",
      description = "Determines the input, the jobs and the fault schedule.")
  long seed = 1;

  @Option(
      names = "--workloads",
      paramLabel = "NAME",
      split = ",",
      description = "The jobs, which run in turn.")
  List<Workload> workloads = List.of(Workload.values());

  @Option(
      names = "--store",
      paramLabel = "KIND",
      description = "The store of the local cluster: file or minio.")
  StoreKind storeKind = StoreKind.FILE;

  @Option(
      names = "--store-delay",
      paramLabel = "DURATION",
      description =
          "Delays each 64 KiB between a worker and MinIO, so that checkpoints go to peers.")
  Duration storeDelay = Duration.ZERO;

  @Option(
      names = "--rest-catalog",
      description = "Jobs commit through an Iceberg REST catalog, which the harness runs.")
  boolean restCatalog;

  @Option(
      names = "--standalone",
      description =
          "Runs each job as `lineal run`, half of them with --workers, and kills, terminates or pauses it.")
  boolean standalone;

  @Option(
      names = "--workers",
      paramLabel = "N",
      description = "The two-core workers of the local cluster or of a standalone run.")
  int workerCount = 5;

  @Option(names = "--worker-heap", paramLabel = "SIZE", description = "The heap of each worker.")
  String workerHeap = "384m";

  @Option(
      names = "--minimal-shuffle-limits",
      description =
          "The workers of the local cluster page their indexes and read in passes, as in a large shuffle.")
  boolean hasMinimalShuffleLimits;

  @Option(
      names = "--faults",
      paramLabel = "NAME",
      split = ",",
      description = "The faults to inject.")
  List<FaultKind> faultKinds = List.of(FaultKind.values());

  @Option(
      names = "--commit-faults",
      paramLabel = "NAME",
      split = ",",
      description =
          "Adds these faults, one at a time, and runs jobs until each has occurred: ${COMPLETION-CANDIDATES}."
              + " Needs the file store and the workload APPEND.")
  List<CommitFaultKind> commitFaultKinds = List.of();

  @Option(
      names = "--broken-workers",
      paramLabel = "NAME",
      split = ",",
      description =
          "Instead of --faults, breaks a tenth of the workers for the whole run in each of these ways:"
              + " BAD_CREDENTIALS, UNREACHABLE_STORE, EXHAUSTED_DESCRIPTORS. No job may then fail, and no process exit.")
  List<FaultKind> permanentFaultKinds = List.of();

  @Option(
      names = "--bad-queries",
      description = "With --broken-workers: runs oversized and endless queries beside the jobs.")
  boolean badQueries;

  @Option(
      names = "--maintenance",
      description =
          "Runs DDL, compactions, branch writes and exports beside the jobs. Needs a local cluster and the workload APPEND.")
  boolean runsMaintenance;

  @Option(
      names = "--transfers",
      description =
          "Runs transactions on two tables, and queries of both, beside the jobs. Needs a local cluster.")
  boolean runsTransfers;

  @Option(
      names = "--fault-interval",
      paramLabel = "DURATION",
      description = "The mean time between two faults.")
  Duration faultInterval = Duration.ofSeconds(3);

  @Option(
      names = "--await-fault",
      description = "The last job starts only after the first of --faults has.")
  boolean awaitsFault;

  @Option(
      names = "--max-outage",
      paramLabel = "DURATION",
      description = "The longest pause or partition.")
  Duration maxOutage = Duration.ofSeconds(15);

  @Option(
      names = "--coordinator",
      paramLabel = "URL",
      split = ",",
      description =
          "Uses a running cluster and injects no faults. $LINEAL_TOKEN and the S3 variables apply.")
  @Nullable List<String> coordinatorUrls;

  @Option(
      names = "--warehouse",
      paramLabel = "URI",
      description = "With --coordinator: the run writes below a new directory here.")
  @Nullable String warehouse;

  @Option(
      names = "--checkpoint-directory",
      paramLabel = "URI",
      description =
          "With --coordinator: the cluster's checkpoint or state directory, to scan for stray files.")
  @Nullable String checkpointDirectory;

  @Option(
      names = "--catalog-address",
      paramLabel = "HOST:PORT",
      description = "With --coordinator: where the REST catalog listens for the coordinators.")
  String catalogAddress = "127.0.0.1:0";

  @Option(names = "--check-only", description = "Checks the history in DIR, and runs nothing.")
  boolean checkOnly;

  @Option(
      names = {"-h", "--help"},
      usageHelp = true,
      description = "Prints this help.")
  boolean help;

  @CommandLine.Spec CommandLine.Model.CommandSpec specification;

  public static void main(String[] arguments) {
    System.exit(runCommand(arguments));
  }

  static int runCommand(String... arguments) {
    return new CommandLine(new FaultTestCommand())
        .setCaseInsensitiveEnumValuesAllowed(true)
        .execute(arguments);
  }

  @Override
  public Integer call() throws Exception {
    directory = directory.toAbsolutePath();
    Path historyPath = directory.resolve("history.jsonl");
    if ((coordinatorUrls == null) != (warehouse == null)) {
      throw new CommandLine.ParameterException(
          specification.commandLine(), "--coordinator and --warehouse need each other");
    }
    if (standalone) {
      // A standalone query ends with its process, so no fetch can resume.
      workloads = workloads.stream().filter(workload -> !workload.isQuery()).toList();
      if (coordinatorUrls != null || workloads.isEmpty()) {
        throw new CommandLine.ParameterException(
            specification.commandLine(),
            "--standalone needs a workload that writes a table, and no --coordinator");
      }
    }
    if (Files.exists(historyPath) != checkOnly) {
      throw new CommandLine.ParameterException(
          specification.commandLine(),
          historyPath + (checkOnly ? " does not exist" : " exists; choose another --directory"));
    }
    if (permanentFaultKinds.isEmpty()
        ? badQueries
        : standalone || storeKind != StoreKind.MINIO || coordinatorUrls != null) {
      throw new CommandLine.ParameterException(
          specification.commandLine(),
          "--bad-queries needs --broken-workers, which needs a local cluster with --store=minio");
    }
    if (runsTransfers
        && (standalone
            || coordinatorUrls != null
            || !permanentFaultKinds.isEmpty()
            || !commitFaultKinds.isEmpty())) {
      throw new CommandLine.ParameterException(
          specification.commandLine(),
          "--transfers needs a local cluster without --broken-workers and --commit-faults");
    }
    if (runsMaintenance
        && (standalone
            || coordinatorUrls != null
            || !permanentFaultKinds.isEmpty()
            || !workloads.contains(Workload.APPEND))) {
      throw new CommandLine.ParameterException(
          specification.commandLine(),
          "--maintenance needs the workload APPEND, and a local cluster without --broken-workers");
    }
    if (awaitsFault && (standalone || coordinatorUrls != null || !permanentFaultKinds.isEmpty())) {
      throw new CommandLine.ParameterException(
          specification.commandLine(),
          "--await-fault needs a local cluster without --broken-workers");
    }
    checkCommitFaults();
    List<String> violations = new ArrayList<>();
    if (!checkOnly) {
      Files.createDirectories(directory);
      try (ReferenceEngine reference = new ReferenceEngine();
          HistoryFile file = new HistoryFile(historyPath)) {
        violations.addAll(new FaultTestRun(this, reference, file).runTest());
      }
    }
    History history = new History(HistoryFile.readEvents(historyPath));
    violations.addAll(HistoryChecker.findViolations(history));
    if (!permanentFaultKinds.isEmpty()) {
      history.getEvents(HistoryEvent.Outcome.class).stream()
          .filter(outcome -> outcome.state() == JobState.FAILED)
          .forEach(
              outcome ->
                  violations.add(
                      "Job %d failed although most workers were healthy: %s"
                          .formatted(outcome.marker(), outcome.errorMessage())));
    }
    violations.forEach(System.out::println);
    HistorySummary.printSummary(history, System.out);
    System.out.println(violations.size() + " violations");
    return violations.isEmpty() ? 0 : 1;
  }

  private void checkCommitFaults() {
    for (CommitFaultKind kind : commitFaultKinds) {
      if (storeKind != StoreKind.FILE
          || coordinatorUrls != null
          || !workloads.contains(Workload.APPEND)) {
        throw new CommandLine.ParameterException(
            specification.commandLine(),
            "--commit-faults needs --store=file, the workload APPEND and no --coordinator");
      }
      if (!kind.isSupported(standalone, restCatalog)) {
        throw new CommandLine.ParameterException(
            specification.commandLine(),
            "%s is not available with --standalone=%s and --rest-catalog=%s"
                .formatted(kind, standalone, restCatalog));
      }
    }
  }
}
