package io.lineal.coordinator.log;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.lineal.core.error.ErrorCode;
import io.lineal.core.plan.Determinism;
import io.lineal.core.plan.JobPlan;
import io.lineal.core.plan.PlanNode;
import io.lineal.core.plan.Settings;
import io.lineal.core.plan.StageOutput;
import io.lineal.core.plan.StagePlan;
import io.lineal.scheduler.api.JobSubmission;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import org.junit.jupiter.api.Test;

class JobAdmissionTest {
  @Test
  void refusesJobsWhoseTasksWouldFillTheHeap() {
    List<JobSubmission> runningJobs = new ArrayList<>();
    JobAdmission admission =
        new JobAdmission(() -> new JobAdmission.LogUsage(runningJobs, 0, OptionalLong.empty()));
    // Each job's tasks take an eighth of the heap.
    int taskCount = Math.toIntExact(Runtime.getRuntime().maxMemory() / 8 / 24);
    for (String jobId : List.of("a", "b")) {
      admission.reserveJob(createJob(jobId, taskCount));
      runningJobs.add(createJob(jobId, taskCount));
    }

    assertThatThrownBy(() -> admission.reserveJob(createJob("c", taskCount)))
        .hasFieldOrPropertyWithValue("code", ErrorCode.TOO_MANY_JOBS);
    admission.reserveJob(createJob("small", 100));
  }

  private static JobSubmission createJob(String jobId, int taskCount) {
    StagePlan stage =
        new StagePlan(
            1,
            "scan",
            new PlanNode.Values(List.of(), List.of()),
            taskCount,
            List.of(),
            new StageOutput.Result(List.of()),
            0,
            Determinism.DETERMINISTIC,
            Determinism.DETERMINISTIC,
            List.of(),
            List.of(),
            0);
    JobPlan plan = new JobPlan("", List.of(stage), Settings.DEFAULT, 0, List.of());
    return new JobSubmission(jobId, null, plan, "file:///state", 0, "");
  }
}
