package io.lineal.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.coordinator.TransactionFixture.CatalogKind;
import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A job repeats its catalog update after the table of its expiry has lost its name. */
@Timeout(180)
class ResumedExpiryTest {
  private static final String EXPIRY_SQL =
      "INSERT INTO a VALUES (4); COMMIT; CALL system.expire_snapshots(table => 'a', older_than => TIMESTAMP '2099-01-01 00:00:00')";

  @ParameterizedTest
  @CsvSource({
    "REST,      '; ALTER TABLE a RENAME TO c', TABLE c",
    "REST,      '',                            DROP TABLE a",
    "DIRECTORY, '',                            DROP TABLE a"
  })
  void jobSucceedsAfterARenameOrDrop(
      CatalogKind kind, String scriptSuffix, String otherSql, @TempDir Path directory)
      throws Exception {
    try (TransactionFixture fixture = new TransactionFixture(directory, kind)) {
      FaultyStore store = fixture.cluster.createStore();
      AtomicBoolean hasFailed = new AtomicBoolean();
      store.setRequestListener(
          uri -> {
            if (uri.endsWith("/catalog.json") && !hasFailed.getAndSet(true)) {
              assertThat(fixture.runScript(otherSql, null)).isEqualTo("SUCCEEDED");
              throw new LinealException(ErrorCode.STORE_UNAVAILABLE, "Simulated outage");
            }
          });

      assertThat(fixture.runRequest(store, fixture.createRequest(EXPIRY_SQL + scriptSuffix, null)))
          .isEqualTo("SUCCEEDED");

      assertThat(hasFailed).isTrue();
      assertThat(fixture.runScript("TABLE a", null)).isEqualTo("TABLE_NOT_FOUND");
    }
  }
}
