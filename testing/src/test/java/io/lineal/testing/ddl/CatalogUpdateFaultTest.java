package io.lineal.testing.ddl;

import io.lineal.core.error.ErrorCode;
import org.junit.jupiter.api.Test;
import io.lineal.client.JobRequest;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.params.ParameterizedTest;
import java.util.Map;
import org.junit.jupiter.params.provider.ValueSource;
import io.lineal.core.error.LinealException;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

/** A new leader repeats a catalog update from its start, as a leader does after an outage. */
class CatalogUpdateFaultTest extends CatalogFixture {
  @Override
  boolean isRest() {
    return true;
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5, 6, 7, 8})
  void updateThatIsRepeatedAfterAnyChangeAppliesOnce(int failingChange) {
    runJob("CREATE TABLE a AS SELECT 1 x; CREATE TABLE b AS SELECT 2 x; CREATE TABLE c AS SELECT 3 x; CREATE VIEW old AS SELECT 1; CREATE NAMESPACE $N.sub");
    AtomicInteger changeCount = new AtomicInteger();
    server.setGate(
        request -> {
          boolean isChange = request.method().equals("DELETE") || (request.method().equals("POST") && request.path().matches(".*/(rename|views)"));
          return isChange && changeCount.incrementAndGet() == failingChange ? 503 : 0;
        });

    runJob("""
        ALTER TABLE a RENAME TO tmp; ALTER TABLE b RENAME TO a; ALTER TABLE tmp RENAME TO b;
        CREATE TABLE d AS SELECT 4 x; DROP TABLE c; ALTER TABLE d RENAME TO c;
        DROP VIEW old; CREATE VIEW v AS SELECT a.x a, b.x b, c.x c FROM a, b, c; DROP NAMESPACE $N.sub""");

    assertThat(changeCount).hasValue(9);
    assertThat(readRows("TABLE v")).containsExactly("2|1|4");
    assertThat(readRows("SHOW TABLES")).containsExactly("$N|a|false", "$N|b|false", "$N|c|false");
  }

  @Test
  void refusedChangeFailsTheJobAndNamesTheAppliedOnes() {
    runJob("CREATE VIEW old AS SELECT 1");
    server.setGate(request -> request.method().equals("POST") ? 403 : 0);

    assertFailure("DROP VIEW old; CREATE VIEW v AS SELECT 1", ErrorCode.ACCESS_DENIED, "Already applied: DROP VIEW");
  }

  @Test
  void outageUntilTheTimeoutLeavesTheOutcomeUnknown() {
    server.setGate(request -> request.method().equals("POST") ? 503 : 0);
    JobRequest request = new JobRequest(expandScript("CREATE VIEW v AS SELECT 1"), Map.of(), warehouse.getUri()).withSettings(Map.of("progress.timeout_seconds", "1"));

    assertThatThrownBy(() -> warehouse.runJob(request))
        .isInstanceOfSatisfying(LinealException.class, error -> assertThat(error.getCode()).isEqualTo(ErrorCode.OUTCOME_UNKNOWN));
  }
}
