package io.lineal.coordinator.history;

import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.client.JobState;
import io.lineal.client.JobStatus;
import io.lineal.core.error.ErrorCode;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RedactedOutcomeTest {
  @ParameterizedTest
  @CsvSource({
    "COMMIT_CONFLICT, secret failed. Already applied: DROP VIEW secret., false",
    "COMMIT_CONFLICT, secret failed., true",
    "TRANSACTION_BLOCKED, secret is blocked. This transaction changed nothing., true",
    "TRANSACTION_BLOCKED, secret is blocked., false"
  })
  void redactionDoesNotChangeWhetherAKeyIsFree(ErrorCode code, String message, boolean isFree) {
    JobStatus status =
        new JobStatus(
            "job",
            JobState.FAILED,
            code,
            message,
            "SELECT 1",
            "key",
            0,
            0,
            0,
            0,
            List.of(),
            List.of(),
            List.of(),
            Map.of(),
            null,
            false);

    JobStatus redacted = Redaction.hideValues(status);

    assertThat(status.releasesKey()).isEqualTo(isFree);
    assertThat(redacted.releasesKey()).isEqualTo(isFree);
    assertThat(Redaction.hideValues(redacted)).isEqualTo(redacted);
    assertThat(redacted.errorMessage()).doesNotContain("secret");
  }
}
