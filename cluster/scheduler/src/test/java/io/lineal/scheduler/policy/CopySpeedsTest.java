package io.lineal.scheduler.policy;

import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.core.message.BatchId;
import io.lineal.core.message.StageAttempt;
import io.lineal.core.task.ExecutionId;
import io.lineal.core.task.TaskRange;
import org.junit.jupiter.api.Test;

class CopySpeedsTest {
  @Test
  void measuresThroughputFromTheStartOfALeaderThatIsNeverIdle() {
    long startMillis = 1_800_000_000_000L;
    CopySpeeds speeds = new CopySpeeds(startMillis);

    speeds.addScannedBytes(200_000_000);
    speeds.measureThroughput(false, startMillis + 2000);

    assertThat(speeds.getStoreBytesPerSecond(1)).isEqualTo(100e6);
  }

  @Test
  void estimatesAnUploadOnlyFromTheFinishedUploadsOfItsStage() {
    CopySpeeds speeds = new CopySpeeds(0);
    StageAttempt stage = new StageAttempt("job", 1, 1);
    BatchId segment = new BatchId(stage, new ExecutionId(1, 1), new TaskRange(0, 1));

    speeds.startUpload(segment, 1000, 100);
    assertThat(speeds.estimateUploadMillis(stage, 3000)).isEmpty();
    speeds.finishUpload(segment, 300);

    assertThat(speeds.estimateUploadMillis(stage, 3000)).hasValue(600);
    assertThat(speeds.estimateUploadMillis(new StageAttempt("job", 2, 1), 3000)).isEmpty();
  }
}
