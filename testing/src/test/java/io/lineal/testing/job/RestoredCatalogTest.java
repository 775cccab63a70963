package io.lineal.testing.job;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.lineal.cli.backup.Backup;
import io.lineal.client.JobStatus;
import io.lineal.core.error.ErrorCode;
import io.lineal.fixtures.RestCatalogServer;
import io.lineal.storage.Uris;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Restores either a REST catalog or the state, around jobs that write no table. */
@Timeout(120)
class RestoredCatalogTest {
  private static final String VIEW_SQL = "CREATE VIEW v AS SELECT 1 AS id";

  @TempDir private Path directory;
  @AutoClose private RestCatalogServer catalog;
  @AutoClose private BackupFixture fixture;

  @BeforeEach
  void setUp() throws Exception {
    catalog = new RestCatalogServer(getUri("tables"));
    String warehouse = catalog.getUrl() + "?namespace=" + RestCatalogServer.NAMESPACE;
    fixture = new BackupFixture(directory, Map.of(), getUri("state"), warehouse);
    fixture.roots.put(Backup.INCLUDE_PREFIX + 1, getUri("tables"));
    fixture.startCluster();
    fixture.runJob("CREATE TABLE t AS SELECT 1 AS id");
  }

  @Test
  void keyDoesNotReportAChangeThatARestoreOfTheCatalogHasUndone() throws Exception {
    String earlierSql = "CREATE NAMESPACE earlier";
    fixture.waitForSuccess(fixture.submitJob(earlierSql, earlierSql));
    String backupUri = fixture.createBackup((_, _) -> {});
    List<String> scripts = List.of("CREATE NAMESPACE n", VIEW_SQL, "ALTER TABLE t RENAME TO u");
    scripts.forEach(sql -> fixture.waitForSuccess(fixture.submitJob(sql, sql)));
    fixture.waitForSuccess(fixture.submitJob("SELECT 1", "query"));
    fixture.runJob("DROP NAMESPACE n; DROP VIEW v; ALTER TABLE u RENAME TO t");
    scripts.forEach(sql -> assertThat(fixture.submitJob(sql, sql).attached()).isTrue());

    fixture.restoreBackup(backupUri, Backup.WAREHOUSE);
    fixture.startCluster();

    for (String sql : scripts) {
      assertThatThrownBy(() -> fixture.submitJob(sql, sql)).hasMessageContaining("was restored");
    }
    assertThat(fixture.submitJob(earlierSql, earlierSql).attached()).isTrue();
    assertThat(fixture.submitJob("SELECT 1", "query").attached()).isTrue();
  }

  @Test
  void jobOfARestoredStateDoesNotRepeatItsChanges() throws Exception {
    // Without a worker, the query keeps the job pending.
    fixture.stopCluster();
    fixture.startCoordinator();
    JobStatus job = fixture.submitJob(VIEW_SQL + "; SELECT count(*) FROM t", null);
    String backupUri = fixture.createBackup((_, _) -> {});
    fixture.startWorker();
    fixture.waitForSuccess(job);
    fixture.runJob("DROP VIEW v");

    fixture.restoreBackup(backupUri, Backup.STATE);
    fixture.startCluster();

    assertThat(fixture.getService().waitForJob(job.jobId(), BackupFixture.JOB_TIMEOUT).errorCode())
        .isEqualTo(ErrorCode.OUTCOME_UNKNOWN);
    assertThat(fixture.queryRows("SHOW VIEWS")).isEqualTo("[]");
  }

  private String getUri(String name) {
    return Uris.convertToUri(directory.resolve(name));
  }
}
