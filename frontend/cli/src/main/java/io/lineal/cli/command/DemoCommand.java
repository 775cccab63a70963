package io.lineal.cli.command;

import io.lineal.cli.demo.AttributionWorkload;
import io.lineal.cli.demo.GeneratedLogs;
import io.lineal.cli.launch.Engine;
import io.lineal.cli.launch.ScratchDirectory;
import io.lineal.cli.launch.SecurityOptions;
import io.lineal.cli.launch.StandaloneEngine;
import io.lineal.cli.launch.WorkerSpecification;
import io.lineal.cli.output.ProgressPrinter;
import io.lineal.cli.process.ExitCodes;
import io.lineal.client.JobService;
import io.lineal.client.JobState;
import io.lineal.client.JobStatus;
import io.lineal.client.StageStatus;
import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import io.lineal.core.plan.Determinism;
import io.lineal.storage.Uris;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    name = "demo",
    description =
        "Generates logs, runs the attribution job on worker processes, kills one and verifies the result.")
public final class DemoCommand implements Callable<Integer> {
  private static final int WORKER_COUNT = 3;

  /** Short, so that the kill comes before the consumers of the random stage have finished. */
  private static final Duration POLL_INTERVAL = Duration.ofMillis(10);

  /**
   * Without checkpoints the kill forces a rollback; the threshold gives the plan of a large job.
   */
  private static final Map<String, String> SETTINGS =
      Map.of("checkpoint", "never", "join.broadcast_threshold", "4m");

  @Option(
      names = "--clicks",
      paramLabel = "N",
      defaultValue = "5000000",
      description = "The number of clicks.")
  long clickCount;

  @Override
  public Integer call() throws IOException {
    int coreCount = Math.clamp(Runtime.getRuntime().availableProcessors() / WORKER_COUNT, 1, 2);
    try (ScratchDirectory directory = ScratchDirectory.create(null)) {
      String warehouse = Uris.convertToUri(directory.getPath().resolve("warehouse"));
      try (StandaloneEngine engine =
          StandaloneEngine.startWithProcesses(
              warehouse,
              ScratchDirectory.create(null),
              WorkerSpecification.divideMachine(WORKER_COUNT, coreCount, null),
              new SecurityOptions())) {
        System.out.printf(
            Locale.ROOT,
            "1. Generating %,d clicks on %d worker processes%n",
            clickCount,
            WORKER_COUNT);
        checkSucceeded(
            engine.runJob(
                GeneratedLogs.SIMPLE.createRequest(clickCount, 1, warehouse, Map.of()), _ -> {}));
        System.out.println("\n2. Running the attribution job without checkpoints");
        runJobWithKill(engine, warehouse);
        System.out.println(
            "\n3. Comparing the output with the same attribution computed without salts");
        return verifyOutput(engine, warehouse);
      }
    }
  }

  private static void runJobWithKill(StandaloneEngine engine, String warehouse) {
    JobService service = engine.getJobService();
    JobStatus status =
        service.submitJob(
            AttributionWorkload.createAttributionRequest(warehouse).withSettings(SETTINGS));
    int randomIndex =
        status.stages().stream().map(StageStatus::determinism).toList().indexOf(Determinism.RANDOM);
    StageStatus randomStage = status.stages().get(randomIndex);
    randomStage
        .origins()
        .forEach(
            origin ->
                System.out.printf(
                    "Stage %d is RANDOM: %s at %s%n",
                    randomStage.id(), origin.expression(), origin.position()));
    ProgressPrinter progress = new ProgressPrinter();
    while (!status.state().isTerminal() && status.stages().get(randomIndex).endSeconds() == null) {
      progress.accept(status);
      status = service.waitForJob(status.jobId(), POLL_INTERVAL);
    }
    progress.printMessage(
        status,
        "Killed worker process %d, which holds a part of stage %d's output"
            .formatted(engine.killWorker(0), randomStage.id()));
    checkSucceeded(service.followJob(status.jobId(), Engine.PROGRESS_INTERVAL, progress));
  }

  private static int verifyOutput(Engine engine, String warehouse) {
    JobStatus status =
        checkSucceeded(engine.runJob(AttributionWorkload.createCheckRequest(warehouse), _ -> {}));
    List<@Nullable Object> counts = new ArrayList<>();
    engine.getJobService().readResult(status.jobId(), 0, counts::addAll);
    boolean correct = counts.equals(List.of(0L, 1L));
    System.out.printf(
        "%s: %s differing rows, %s attempt tag%n",
        correct ? "Verified" : "WRONG RESULT", counts.get(0), counts.get(1));
    return correct ? ExitCodes.SUCCESS : ExitCodes.FAILED;
  }

  private static JobStatus checkSucceeded(JobStatus status) {
    if (status.state() != JobState.SUCCEEDED) {
      throw new LinealException(
          Objects.requireNonNullElse(status.errorCode(), ErrorCode.CANCELLED),
          String.valueOf(status.errorMessage()));
    }
    return status;
  }
}
