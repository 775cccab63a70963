package io.lineal.coordinator.history;

import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.client.JobState;
import io.lineal.client.JobStatus;
import io.lineal.core.error.ErrorCode;
import io.lineal.testsupport.KnownIssue;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class RedactedOutcomeTest {
  @ParameterizedTest
  @CsvSource({
    "COMMIT_CONFLICT, secret failed. Already applied: DROP VIEW secret., false",
    "COMMIT_CONFLICT, secret failed., true",
    "TRANSACTION_BLOCKED, secret is blocked. This transaction changed nothing., true",
    "TRANSACTION_BLOCKED, secret is blocked., false"
  })
  void redactionDoesNotChangeWhetherAKeyIsFree(ErrorCode code, String message, boolean isFree) {
    JobStatus status = createFailedStatus(code, message, "SELECT 1");

    JobStatus redacted = Redaction.hideValues(status);

    assertThat(status.releasesKey()).isEqualTo(isFree);
    assertThat(redacted.releasesKey()).isEqualTo(isFree);
    assertThat(Redaction.hideValues(redacted)).isEqualTo(redacted);
    assertThat(redacted.errorMessage()).doesNotContain("secret");
  }

  @Test
  @KnownIssue(
      category = KnownIssue.Category.FAILURE,
      trigger =
          "The SQL of a job of release 0.4.0 has a name in backticks that is made from a value, as after PySpark's `sum()` over a pivot",
      effect =
          "Other tokens see that value, and [redaction](security.md#redaction) keeps it, until the job leaves history")
  @ExpectedToFail(
      value = "Release 0.4.0 did not record which names come from values",
      withExceptions = AssertionError.class)
  void masksAPivotNameOfAJobWithoutOffsets() {
    JobStatus status =
        createFailedStatus(
            ErrorCode.CANCELLED,
            "Cancelled",
            "SELECT sum(`a@b`) FROM contacts PIVOT (count(*) FOR email IN ('a@b'))");

    assertThat(Redaction.hideValues(status).sql()).doesNotContain("a@b");
  }

  private static JobStatus createFailedStatus(ErrorCode code, String message, String sql) {
    return new JobStatus(
        "job",
        JobState.FAILED,
        code,
        message,
        sql,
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
  }
}
