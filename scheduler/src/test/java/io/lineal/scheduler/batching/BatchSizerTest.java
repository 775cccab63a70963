package io.lineal.scheduler.batching;

import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.core.message.BatchMetrics;
import io.lineal.core.message.WorkerAddress;
import io.lineal.core.message.WorkerMessage;
import io.lineal.scheduler.cluster.Worker;
import io.lineal.scheduler.cluster.WorkerPool;
import java.util.List;
import org.junit.jupiter.api.Test;

class BatchSizerTest {
  private static final int SLOT_COUNT = 20;

  private static WorkerPool createPool(long slotMemoryBytes) {
    WorkerPool workers = new WorkerPool(() -> 0);
    WorkerAddress address = new WorkerAddress("w", "test", 0);
    workers.addWorker(
        new Worker(
            1,
            new WorkerMessage.Register(
                address,
                0,
                SLOT_COUNT,
                SLOT_COUNT * slotMemoryBytes,
                0,
                false,
                List.of(),
                List.of(),
                List.of()),
            0));
    return workers;
  }

  @Test
  void aStageOfFewBytesAndMuchCpuTimeGetsBatchesOf20Seconds() {
    BatchSizer sizer = new BatchSizer(1_000_000, 16 << 10, false);
    assertThat(sizer.getTargetWeight(1_000_000, createPool(2L << 30), false, false))
        .isEqualTo(25_000);

    sizer.addMeasurement(
        25_000, new BatchMetrics(250_000_000_000L, 250_000_000_000L, 0, 0, 0, 0, 0, 0, 0));

    assertThat(
            sizer.estimateMillis(
                sizer.getTargetWeight(1_000_000, createPool(2L << 30), false, false)))
        .isEqualTo(20_000);
    assertThat(sizer.estimateMillis(sizer.getMinWeight(SLOT_COUNT))).isEqualTo(5_000);
  }

  @Test
  void fetchedInputFitsInMemoryUnlessSlicesWouldBeTooSmall() {
    BatchSizer sizer = new BatchSizer(40L << 30, 16 << 10, true);

    assertThat(sizer.getTargetWeight(40L << 30, createPool(2L << 30), false, false))
        .isEqualTo(128L << 20);
    assertThat(sizer.getTargetWeight(40L << 30, createPool(128L << 20), false, false))
        .isEqualTo(sizer.getMinWeight(SLOT_COUNT));
  }
}
