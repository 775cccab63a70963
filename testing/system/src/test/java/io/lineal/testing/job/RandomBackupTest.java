package io.lineal.testing.job;

import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.backup.Backup;
import io.lineal.client.JobStatus;
import io.lineal.fixtures.MinioServer;
import io.lineal.fixtures.RestCatalogServer;
import io.lineal.storage.Uris;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/**
 * Takes backups during random transactions, DDL, exports and expiry. Each restored cluster must
 * have the state after some job, know the key of that job and of each earlier one, and run the next
 * job. {@code -Dbackup.seed} and {@code -Dbackup.count} select other runs.
 */
@Timeout(300)
class RandomBackupTest {
  private static final long SEED = Long.getLong("backup.seed", 47);
  private static final int BACKUP_COUNT = Integer.getInteger("backup.count", 2);
  private static final int MAX_JOB_COUNT_PER_BACKUP = 8;

  /** {@code sums} has the sum of each table, view and export after {@code sql}. */
  private record Step(String sql, Map<String, Long> sums) {}

  @TempDir private Path directory;
  private final Random random = new Random(SEED);
  private final List<Step> steps = new ArrayList<>();
  private BackupFixture fixture;
  private String exportUri;
  private JobStatus lastJob;

  @Test
  void restoresAStateOfADirectory() throws Exception {
    String warehouseUri = getUri("warehouse");
    fixture = new BackupFixture(directory, Map.of(), getUri("state"), warehouseUri);
    checkBackups(warehouseUri + "/export", () -> {});
  }

  @Test
  void restoresAStateOfS3() throws Exception {
    try (MinioServer minio = MinioServer.startServer(directory.resolve("minio"), "lake")) {
      fixture =
          new BackupFixture(
              directory, minio.getEnvironment(), "s3://lake/state", "s3://lake/warehouse");
      checkBackups("s3://lake/warehouse/export", () -> {});
    }
  }

  @Test
  void restoresAStateOfTwoStores() throws Exception {
    try (MinioServer minio = MinioServer.startServer(directory.resolve("minio"), "lake")) {
      fixture =
          new BackupFixture(
              directory, minio.getEnvironment(), getUri("state"), "s3://lake/warehouse");
      checkBackups("s3://lake/warehouse/export", () -> {});
    }
  }

  @Test
  void restoresAStateOfARestCatalog() throws Exception {
    try (RestCatalogServer catalog = new RestCatalogServer(getUri("tables"))) {
      String warehouse = catalog.getUrl() + "?namespace=" + RestCatalogServer.NAMESPACE;
      fixture = new BackupFixture(directory, Map.of(), getUri("state"), warehouse);
      fixture.roots.put(Backup.INCLUDE_PREFIX + 1, getUri("tables"));
      checkBackups(
          getUri("tables/export"),
          () -> BackupFixture.emptyNamespace(catalog, RestCatalogServer.NAMESPACE));
    }
  }

  private void checkBackups(String uri, Runnable catalogReset) throws Exception {
    exportUri = uri;
    try (BackupFixture _ = fixture) {
      fixture.startCluster();
      steps.add(
          new Step(
              "CREATE TABLE a AS SELECT 0L AS id; CREATE TABLE b AS SELECT 0L AS id; CREATE TABLE c AS SELECT 0L AS id",
              Map.of("a", 0L, "b", 0L, "c", 0L)));
      lastJob = submitStep(0);
      for (int index = 0; index < BACKUP_COUNT; index++) {
        fixture.waitForSuccess(lastJob);
        int firstStepCount = steps.size();
        String backupUri = createBackupDuringJobs();
        fixture.waitForSuccess(lastJob);
        assertThat(steps).as("steps during the backup").hasSizeGreaterThan(firstStepCount);
        fixture.stopCluster();
        catalogReset.run();
        fixture.restoreBackup(backupUri);
        fixture.startCluster();
        assertThat(fixture.listMismatches()).isEmpty();
        checkRestoredState(firstStepCount);
      }
    }
  }

  /**
   * A job starts at a random request of the backup, which continues at once or after a delay. The
   * first starts no later than at the fourth listing of a root, which every backup has.
   */
  private String createBackupDuringJobs() {
    AtomicInteger remainingJobCount = new AtomicInteger(MAX_JOB_COUNT_PER_BACKUP);
    AtomicInteger traversalCount = new AtomicInteger();
    return fixture.createBackup(
        (methodName, uri) -> {
          synchronized (random) {
            boolean startsTraversal = fixture.roots.containsValue(uri);
            if (!methodName.equals("listDirectory")) {
              return;
            }
            boolean isOverdue =
                startsTraversal
                    && traversalCount.incrementAndGet() == 4
                    && remainingJobCount.get() == MAX_JOB_COUNT_PER_BACKUP;
            if ((random.nextInt(startsTraversal ? 2 : 40) == 0 || isOverdue)
                && remainingJobCount.getAndDecrement() > 0) {
              fixture.waitForSuccess(lastJob);
              steps.add(generateStep());
              lastJob = submitStep(steps.size() - 1);
              Thread.sleep(random.nextInt(40));
            }
          }
        });
  }

  /** The jobs ran in order, so the restored cluster must know a prefix of them. */
  private void checkRestoredState(int minStepCount) {
    fixture
        .getService()
        .listJobs(1000, null)
        .forEach(job -> fixture.getService().waitForJob(job.jobId(), BackupFixture.JOB_TIMEOUT));
    Map<String, Long> restoredSums = querySums();
    int knownCount = 0;
    while (knownCount < steps.size()) {
      lastJob = submitStep(knownCount);
      if (!lastJob.attached()) {
        break;
      }
      fixture.waitForSuccess(lastJob);
      knownCount++;
    }
    assertThat(knownCount).isGreaterThanOrEqualTo(minStepCount);
    assertThat(restoredSums)
        .as("after " + steps.get(knownCount - 1))
        .isEqualTo(steps.get(knownCount - 1).sums());
    fixture.waitForSuccess(lastJob);
    steps.subList(Math.min(knownCount + 1, steps.size()), steps.size()).clear();
    assertThat(querySums()).as("after " + steps.getLast()).isEqualTo(steps.getLast().sums());
  }

  private Step generateStep() {
    Map<String, Long> sums = new HashMap<>(steps.getLast().sums());
    long value = steps.size();
    String select = "SELECT %dL AS id".formatted(value);
    String sql =
        switch (random.nextInt(6)) {
          case 0 -> {
            List.of("a", "b").forEach(name -> sums.merge(name, value, Long::sum));
            yield "INSERT INTO a %1$s; INSERT INTO b %1$s".formatted(select);
          }
          case 1 -> {
            sums.put("c", value);
            yield ("INSERT OVERWRITE c %s; COMMIT; CALL system.expire_snapshots(table => 'c',"
                    + " older_than => TIMESTAMP '2100-01-01 00:00:00', retain_last => 1)")
                .formatted(select);
          }
          case 2 -> {
            boolean drops = sums.compute("d", (_, sum) -> sum == null ? value : null) == null;
            yield drops ? "DROP TABLE d" : "CREATE TABLE d AS " + select;
          }
          case 3 -> {
            sums.put("v", value);
            yield "CREATE OR REPLACE VIEW v AS " + select;
          }
          case 4 -> {
            sums.put(getExportName(), value);
            yield "INSERT OVERWRITE DIRECTORY '%s' USING parquet OPTIONS (atomic %b) %s"
                .formatted(exportUri, Uris.isLocal(exportUri), select);
          }
          default -> {
            sums.merge("b", value, Long::sum);
            sums.merge("a", -value, Long::sum);
            yield "ALTER TABLE c SET TBLPROPERTIES ('step' = '%d'); INSERT INTO b %s; UPDATE a SET id = id - %1$d WHERE id <= 0"
                .formatted(value, select);
          }
        };
    return new Step(sql, sums);
  }

  private JobStatus submitStep(int index) {
    return fixture.submitJob(steps.get(index).sql(), "step-" + index);
  }

  private Map<String, Long> querySums() {
    Map<String, Long> sums = new HashMap<>();
    for (String name : List.of("a", "b", "c", "d", "v", getExportName())) {
      String rows = fixture.queryRows("SELECT sum(id) FROM " + name);
      if (rows != null) {
        sums.put(name, Long.valueOf(rows.replaceAll("[\\[\\]]", "")));
      }
    }
    return sums;
  }

  private String getExportName() {
    return "parquet.`" + exportUri + "`";
  }

  private String getUri(String name) {
    return Uris.convertToUri(directory.resolve(name));
  }
}
