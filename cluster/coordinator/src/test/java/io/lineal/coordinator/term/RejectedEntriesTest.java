package io.lineal.coordinator.term;

import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.coordinator.log.LogCodec;
import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import io.lineal.scheduler.api.LogRecord;
import java.util.List;
import org.junit.jupiter.api.Test;

class RejectedEntriesTest {
  private final RejectedEntries entries = new RejectedEntries();
  private final List<LogRecord> records =
      List.of(new LogRecord.StopRequested("job", ErrorCode.CANCELLED, ""));

  @Test
  void stopsAJobOnlyAfterSuccessiveRejections() {
    assertThat(rejectEntry()).isEmpty();
    assertThat(rejectEntry()).isEmpty();
    entries.recordAcceptance(records);

    assertThat(rejectEntry()).isEmpty();
    assertThat(rejectEntry()).isEmpty();
    assertThat(rejectEntry()).extracting(LogRecord::jobId).containsExactly("job");
  }

  private List<LogRecord> rejectEntry() {
    entries.recordRejection(
        records,
        LogCodec::measureRecords,
        new LinealException(ErrorCode.INVALID_ARGUMENT, "HTTP 400"));
    return entries.createStopRequests(List.of("job", "other"));
  }
}
