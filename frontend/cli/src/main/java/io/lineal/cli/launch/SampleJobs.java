package io.lineal.cli.launch;

import io.lineal.cli.demo.AttributionWorkload;
import io.lineal.cli.demo.GeneratedLogs;
import io.lineal.client.JobRequest;
import io.lineal.client.JobService;
import io.lineal.storage.Uris;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;

/**
 * Warms up a JVM before it joins a cluster, so that the first small job does not wait for class
 * initialization and the JIT compiler; see journal/cold-start.md.
 */
public final class SampleJobs {
  private static final int CLICK_COUNT = 100_000;
  private static final int RUN_COUNT = 2;

  private SampleJobs() {}

  /** Runs the jobs on a private engine, whose files in {@code scratchRoot} are then deleted. */
  public static void runSampleJobs(Path scratchRoot) throws IOException {
    ScratchDirectory scratch = ScratchDirectory.create(scratchRoot);
    String warehouse = Uris.convertToUri(scratch.getPath().resolve("warehouse"));
    try (Engine engine = StandaloneEngine.startInProcess(warehouse, scratch, 1)) {
      runJob(engine, GeneratedLogs.SIMPLE.createRequest(CLICK_COUNT, 1, warehouse, Map.of()));
      for (int run = 0; run < RUN_COUNT; run++) {
        runJob(engine, AttributionWorkload.createAttributionRequest(warehouse));
      }
    }
  }

  /** Unlike {@link Engine#runJob}, it installs no signal handler. The outcome does not matter. */
  private static void runJob(Engine engine, JobRequest request) {
    JobService service = engine.getJobService();
    var _ =
        service.followJob(service.submitJob(request).jobId(), Engine.PROGRESS_INTERVAL, _ -> {});
  }
}
