package io.lineal.testing.faults;

import io.lineal.client.JobRequest;
import io.lineal.client.JobService;
import io.lineal.client.JobState;
import io.lineal.client.JobStatus;
import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import io.lineal.storage.Store;
import io.lineal.storage.Uris;
import io.lineal.testing.faults.commit.LoadGate;
import io.lineal.testing.faults.workload.WorkloadData;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Runs DDL, compactions and branch writes on the table that all clients append to. None changes the
 * rows of its main branch, so the readers find any row that they lose, repeat or leak. It also
 * exports a join of a random draw with itself, and checks that the directory always has one
 * complete export.
 */
final class MaintenanceStream {
  private static final Duration END_TIMEOUT = Duration.ofMinutes(5);
  private static final int EXPORTED_ROW_COUNT = 20_000;

  /** Each takes the table's name and a new number. */
  private static final List<String> SCRIPTS =
      List.of(
          "CALL system.rewrite_data_files(table => '%1$s', options => map('rewrite-all', 'true'))",
          "ALTER TABLE %1$s SET TBLPROPERTIES ('write.wap.enabled' = true, round = %2$d); ALTER TABLE %1$s ALTER COLUMN revenue COMMENT 'round %2$d'; ALTER TABLE %1$s CREATE OR REPLACE TAG round",
          "SET spark.wap.id = w%2$d;\nINSERT INTO %1$s TABLE %1$s",
          "CALL system.rewrite_data_files('%1$s', 'sort', 'campaign_id', map('rewrite-all', 'true')); CALL system.rewrite_manifests('%1$s')",
          "ALTER TABLE %1$s CREATE BRANCH b%2$d; INSERT INTO %1$s.branch_b%2$d SELECT * FROM %1$s VERSION AS OF 'main' LIMIT 5",
          "ALTER TABLE %1$s CREATE BRANCH a%2$d; INSERT OVERWRITE %1$s.branch_a%2$d SELECT * FROM %1$s.branch_a%2$d ORDER BY RAND(); CALL system.fast_forward('%1$s', 'main', 'a%2$d'); ALTER TABLE %1$s DROP BRANCH a%2$d");

  private static final String EXPORT =
      """
      CREATE TEMPORARY VIEW drawn AS SELECT id, FLOOR(RAND() * 64) AS salt, STAGE_ATTEMPT_ID() AS tag FROM range(%d);
      INSERT OVERWRITE DIRECTORY '%s' USING csv OPTIONS (atomic %b)
      SELECT %d AS number, a.tag, b.tag AS joined_tag, a.id FROM drawn a LEFT JOIN drawn b ON a.id = b.id AND a.salt = b.salt""";

  private final JobService service;
  private final Store store;
  private final FaultTestWarehouse warehouse;
  private final String exportUri;
  private final LoadGate gate;
  private final List<String> violations = new CopyOnWriteArrayList<>();
  private final Map<String, Integer> outcomeCounts = new TreeMap<>();
  private final CompletableFuture<Void> completion;
  private volatile boolean stopRequested;
  private volatile boolean hasCompletedRound;
  private int lastNumber;
  private int lastExportNumber;

  MaintenanceStream(
      JobService service,
      Store store,
      FaultTestWarehouse warehouse,
      String exportUri,
      LoadGate gate) {
    this.service = service;
    this.store = store;
    this.warehouse = warehouse;
    this.exportUri = exportUri;
    this.gate = gate;
    gate.setPendingMaintenance(true);
    completion =
        CompletableFuture.runAsync(this::runRounds, Thread.ofPlatform().daemon()::start)
            .whenComplete((_, _) -> gate.setPendingMaintenance(false));
  }

  /** Returns once every script has run at least once after the clients' jobs. */
  List<String> stopAndListViolations() {
    if (!hasCompletedRound) {
      violations.add("The load has ended before each maintenance script had run on its table");
    }
    stopRequested = true;
    completion.join();
    System.out.println("Maintenance: " + outcomeCounts);
    return violations;
  }

  private void runRounds() {
    if (!exportUntilTableExists()) {
      return;
    }
    boolean isLast;
    do {
      isLast = stopRequested;
      for (int index = 0; index < SCRIPTS.size(); index++) {
        ErrorCode code =
            runJob(
                "script " + index,
                SCRIPTS.get(index).formatted(WorkloadData.APPENDED_TABLE, ++lastNumber));
        if (isLast && code != null) {
          violations.add(
              "Maintenance script %d ended with %s after the faults".formatted(index, code));
        }
      }
      runExport();
      hasCompletedRound = true;
      gate.setPendingMaintenance(false);
    } while (!isLast);
  }

  /** The first successful append creates the table. Returns false if none has in time. */
  private boolean exportUntilTableExists() {
    Instant deadline = Instant.MAX;
    while (!hasTable()) {
      if (!gate.hasPendingJobs() && deadline.equals(Instant.MAX)) {
        deadline = Instant.now().plus(END_TIMEOUT);
      }
      if (stopRequested || Instant.now().isAfter(deadline)) {
        return false;
      }
      runExport();
    }
    return true;
  }

  private boolean hasTable() {
    try {
      return warehouse.loadTable(store, WorkloadData.APPENDED_TABLE) != null;
    } catch (RuntimeException e) {
      if (!TableObserver.isStoreUnavailable(e)) {
        throw e;
      }
      return false;
    }
  }

  private void runExport() {
    int number = ++lastNumber;
    String sql = EXPORT.formatted(EXPORTED_ROW_COUNT, exportUri, Uris.isLocal(exportUri), number);
    if (runJob("export", sql) == null) {
      lastExportNumber = number;
    }
    checkExport();
  }

  /** Returns null if the job has succeeded. */
  private @Nullable ErrorCode runJob(String name, String sql) {
    ErrorCode code;
    String message;
    try {
      String jobId =
          service
              .submitJob(
                  new JobRequest(
                      sql,
                      Map.of(),
                      warehouse.getAddress(),
                      Map.of("scan.tasks", "4"),
                      Map.of(),
                      List.of(),
                      UUID.randomUUID().toString()))
              .jobId();
      JobStatus status = service.waitForJob(jobId, END_TIMEOUT);
      code =
          status.state() == JobState.SUCCEEDED
              ? null
              : Objects.requireNonNullElse(status.errorCode(), ErrorCode.INTERNAL);
      message = status.errorMessage();
    } catch (LinealException e) {
      code = e.getCode();
      message = e.getMessage();
    }
    outcomeCounts.merge(name + " " + (code == null ? JobState.SUCCEEDED : code), 1, Integer::sum);
    if (code != null && code != ErrorCode.COMMIT_CONFLICT) {
      System.out.printf("Maintenance %s ended with %s: %s%n", name, code, message);
    }
    if (code == ErrorCode.INTERNAL
        || code == ErrorCode.TABLE_NOT_FOUND
        || code == ErrorCode.CORRUPT_INPUT
        || code == ErrorCode.INPUT_CHANGED) {
      violations.add("P4: maintenance %s ended with %s: %s".formatted(name, code, message));
    }
    return code;
  }

  /** The directory must have the last successful export, from one attempt of its draw. */
  private void checkExport() {
    List<String> lines;
    boolean isComplete;
    try {
      List<String> uris = store.listObjects(exportUri).stream().map(Store.ObjectInfo::uri).toList();
      isComplete = uris.contains(exportUri + "/_SUCCESS");
      lines =
          uris.stream()
              .flatMap(
                  uri ->
                      new String(
                              Objects.requireNonNull(store.readObject(uri)), StandardCharsets.UTF_8)
                          .lines())
              .toList();
    } catch (LinealException e) {
      if (!TableObserver.isStoreUnavailable(e)) {
        throw e;
      }
      return;
    }
    Set<String> prefixes =
        lines.stream()
            .map(line -> line.substring(0, line.lastIndexOf(',')))
            .collect(Collectors.toSet());
    if (lastExportNumber > 0
        && !(isComplete
            && lines.size() == EXPORTED_ROW_COUNT
            && Set.copyOf(lines).size() == EXPORTED_ROW_COUNT
            && prefixes.size() == 1
            && prefixes.iterator().next().matches(lastExportNumber + ",(-?\\d+),\\1"))) {
      violations.add(
          "P3: after export %d, the directory has %d rows of %s, and _SUCCESS is %b"
              .formatted(lastExportNumber, lines.size(), prefixes, isComplete));
    }
  }
}
