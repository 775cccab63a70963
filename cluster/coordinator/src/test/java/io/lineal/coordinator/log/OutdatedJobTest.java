package io.lineal.coordinator.log;

import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.client.JobMetadata;
import io.lineal.client.JobRequest;
import io.lineal.coordinator.history.JobAttachment;
import io.lineal.core.plan.JobPlan;
import io.lineal.core.plan.Settings;
import io.lineal.scheduler.api.JobSubmission;
import io.lineal.scheduler.api.LogRecord;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class OutdatedJobTest {
  @ParameterizedTest
  @CsvSource({
    "Clicks, file:///logs, file:///warehouse",
    "Clicks, /logs, ",
    "clicks, /logs/, /warehouse",
    "clicks, file:///logs/, /warehouse/"
  })
  void findsTheRequestInEachSpelling(String name, String location, String warehouse) {
    JobRequest request =
        new JobRequest("SELECT * FROM Clicks, orders", Map.of(name, location), warehouse);
    JobPlan plan = new JobPlan(request.sql(), List.of(), Settings.DEFAULT, 0, List.of());
    String attachment =
        JobAttachment.describePlan(JobAttachment.digestRequest(request), plan, "").encodeText();
    JobSubmission submission =
        new JobSubmission("job", null, plan, "", 0, attachment, JobMetadata.NONE);
    OutdatedJob job =
        new OutdatedJob(
            List.of(new LogRecord.JobSubmitted("job", submission)),
            Map.of("Clicks", "file:///logs", "orders", "file:///warehouse/orders"),
            Map.of(),
            List.of(),
            0);

    assertThat(job.findRequest()).contains(request);
  }
}
