package io.lineal.testing.faults.workload;

import io.lineal.client.JobRequest;
import io.lineal.client.SubmissionKeys;
import io.lineal.storage.Store;
import io.lineal.storage.Uris;
import io.lineal.testing.faults.history.HistoryEvent.ExpectedOutput;
import io.lineal.testing.faults.history.HistoryEvent.JobRows;
import io.lineal.testing.faults.workload.Workload.Kind;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;

/** The input tables and user functions of a run in its store, and the expected outputs. */
public final class WorkloadData {
  public static final String PARTITIONED_TABLE = "partitioned";
  public static final String APPENDED_TABLE = "appended";

  /** The file {@code name} has the rows of {@code table} that meet {@code condition}. */
  private record InputFile(String table, String name, String condition) {}

  private static final String CLICK_DECILE =
      "10 * rowid // (SELECT COUNT(*) FROM realistic_clicks)";

  /** At the default size, a scan of {@code visits} reads some files ahead and others whole. */
  private static final List<InputFile> INPUT_FILES =
      List.of(
          new InputFile("clicks", "clicks.parquet", "true"),
          new InputFile("orders", "orders.parquet", "true"),
          new InputFile("hot_visitors", "hot_visitors.parquet", "true"),
          new InputFile("salts", "salts.parquet", "true"),
          new InputFile("click_urls", "click_urls.csv", "true"),
          new InputFile("visits", "0.parquet", "visit_id % 32 < 7"),
          new InputFile("visits", "1.parquet", "visit_id % 32 BETWEEN 7 AND 13"),
          new InputFile("visits", "2.parquet", "visit_id % 32 = 14"),
          new InputFile("visits", "3.parquet", "false"),
          new InputFile("visits", "4.parquet", "visit_id % 32 BETWEEN 15 AND 19"),
          new InputFile("visits", "5.parquet", "visit_id % 32 > 19"),
          new InputFile("realistic_clicks", "0.parquet", CLICK_DECILE + " = 0"),
          new InputFile("realistic_clicks", "1.parquet", CLICK_DECILE + " BETWEEN 1 AND 6"),
          new InputFile("realistic_clicks", "2.parquet", CLICK_DECILE + " > 6"),
          new InputFile("realistic_orders", "orders.parquet", "true"),
          new InputFile("realistic_hot_visitors", "hot_visitors.parquet", "true"));

  private final String rootUri;
  private final Map<Workload.Output, JobRows> expectedRows = new HashMap<>();

  /** Generates the input in {@code scratchDirectory}, and uploads it below {@code rootUri}. */
  public WorkloadData(
      ReferenceEngine reference,
      Store store,
      String rootUri,
      Path scratchDirectory,
      long clickCount,
      long seed)
      throws IOException, SQLException {
    this.rootUri = rootUri;
    reference.executeScript(
        "SET VARIABLE seed = %d; SET VARIABLE click_count = %d; %s %s"
            .formatted(
                seed, clickCount, readResource("input.sql"), readResource("realistic_input.sql")));
    for (InputFile input : INPUT_FILES) {
      Path file = scratchDirectory.resolve(input.name());
      String option =
          input.name().endsWith(".csv")
              ? "HEADER"
              : "ROW_GROUP_SIZE " + Math.max(2048, clickCount / 32);
      reference.executeScript(
          "COPY (FROM %s WHERE %s) TO %s (%s)"
              .formatted(
                  input.table(), input.condition(), ReferenceEngine.quoteLiteral(file), option));
      store.putObject(
          getInputUri(input.table() + "/" + input.name()),
          List.of(ByteBuffer.wrap(Files.readAllBytes(file))));
      Files.delete(file);
    }
    store.putObject(
        getJarUri(), List.of(ByteBuffer.wrap(FunctionJars.createJar(TestFunctions.class))));
    for (Workload workload : Workload.values()) {
      for (Workload.Output output : workload.getOutputs()) {
        expectedRows.put(
            output,
            reference
                .summarizeRows("SELECT 0 AS job_marker, * FROM (" + output.referenceQuery() + ")")
                .getFirst());
      }
    }
  }

  /** Overwritten tables belong to one client, so that it can read each version before the next. */
  public List<ExpectedOutput> getExpectedOutputs(Workload workload, int clientIndex) {
    List<ExpectedOutput> outputs = new ArrayList<>();
    for (Workload.Output output : workload.getOutputs()) {
      Kind kind = output.kind();
      String table =
          switch (kind) {
            case APPEND -> APPENDED_TABLE;
            case ROW_CHANGE -> "changed" + clientIndex / 2;
            case PARTITION_OVERWRITE, PARTITION_APPEND -> PARTITIONED_TABLE;
            case OVERWRITE ->
                "client%d_overwritten_%08x"
                    .formatted(clientIndex, output.referenceQuery().hashCode());
            case PLAIN, TAGGED, RESULT ->
                "client%d_output%d".formatted(clientIndex, outputs.size());
          };
      JobRows rows = Objects.requireNonNull(expectedRows.get(output));
      outputs.add(
          new ExpectedOutput(
              table,
              kind == Kind.APPEND || kind == Kind.PARTITION_APPEND || kind == Kind.ROW_CHANGE,
              kind == Kind.TAGGED
                  || kind == Kind.OVERWRITE
                  || output.query().contains("attempt_tag"),
              rows.rowCount(),
              rows.checksum(),
              rows.partitions()));
    }
    return outputs;
  }

  public JobRequest createRequest(String script, String warehouse, Map<String, String> settings) {
    Map<String, String> tables = new HashMap<>();
    INPUT_FILES.forEach(input -> tables.put(input.table(), getInputUri(input.table())));
    UUID key = UUID.randomUUID();
    return new JobRequest(
        script,
        tables,
        warehouse,
        settings,
        Map.of(),
        List.of(getJarUri()),
        key.getLeastSignificantBits() % 2 == 0
            ? key.toString()
            : SubmissionKeys.formatGeneratedKey(key.toString()));
  }

  /** Returns the archive of {@link TestFunctions}. */
  public String getJarUri() {
    return getInputUri("functions.jar");
  }

  private String getInputUri(String name) {
    return Uris.resolveUri(rootUri, "input/" + name);
  }

  private static String readResource(String name) throws IOException {
    try (InputStream input = Objects.requireNonNull(WorkloadData.class.getResourceAsStream(name))) {
      return new String(input.readAllBytes(), StandardCharsets.UTF_8);
    }
  }
}
