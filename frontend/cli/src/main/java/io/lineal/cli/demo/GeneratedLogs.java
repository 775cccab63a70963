package io.lineal.cli.demo;

import io.lineal.cli.process.TextFiles;
import io.lineal.client.JobRequest;
import java.util.List;
import java.util.Map;

/** The kinds of input that can be generated for the attribution job. */
public enum GeneratedLogs {
  /** Short URLs in one pattern, and BIGINT identifiers. */
  SIMPLE,
  /** Long irregular URLs, string identifiers, and frequent visitors that no table lists. */
  REALISTIC,
  /** As {@link #REALISTIC}, with BIGINT identifiers. */
  REALISTIC_BIGINT;

  /** Returns a job that creates the four input tables in {@code warehouse}, if none exists. */
  public JobRequest createRequest(
      long clickCount, long seed, String warehouse, Map<String, String> settings) {
    Map<String, String> parameters =
        Map.of(
            "click_count",
            Long.toString(clickCount),
            "order_count",
            Long.toString(clickCount / (this == SIMPLE ? 10 : 20)),
            "visitor_count",
            Long.toString(Math.max(clickCount / (this == SIMPLE ? 20 : 4), 2000)),
            "seed",
            Long.toString(seed));
    // The resources keep INSERT OVERWRITE, which benchmarks/cluster/print-generated-job.sh matches.
    String sql = readScript().replaceAll("(?m)^INSERT OVERWRITE (\\w+)$", "CREATE TABLE $1 AS");
    return new JobRequest(sql, Map.of(), warehouse, settings, parameters, List.of(), null);
  }

  private String readScript() {
    if (this == SIMPLE) {
      return TextFiles.readResource("generate_simple.sql");
    }
    // A job parameter cannot name a type.
    return TextFiles.readResource("generate_realistic.sql")
        .replace("${id_type}", this == REALISTIC ? "STRING" : "BIGINT");
  }
}
