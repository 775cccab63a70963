package io.lineal.scheduler.policy;

import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.core.message.BatchMetrics;
import io.lineal.core.task.TaskRange;
import org.junit.jupiter.api.Test;

class BatchSizerTest {
  private static final int SLOT_COUNT = 20;

  @Test
  void spareTasksShareABatchUnlessTheirInputIsLarge() {
    BatchSizer.Slots slots = new BatchSizer.Slots(SLOT_COUNT, SLOT_COUNT, 2L << 30);
    BatchSizer small = new BatchSizer(5_000_000, 16 << 10, 1, true);
    BatchSizer large = new BatchSizer(1L << 30, 16 << 10, 1, false);
    small.mergeSpareTasks(1);
    large.mergeSpareTasks(1);

    assertThat(small.getTargetWeight(5_000_000, slots, false, 0.5)).isEqualTo(5_000_000);
    assertThat(large.getTargetWeight(1L << 30, slots, false, 1))
        .isLessThan((1L << 30) / SLOT_COUNT);
  }

  @Test
  void aStageOfFewBytesAndMuchCpuTimeGetsBatchesOf20Seconds() {
    BatchSizer sizer = new BatchSizer(1_000_000, 16 << 10, 0, false);
    assertThat(
            sizer.getTargetWeight(
                1_000_000, new BatchSizer.Slots(SLOT_COUNT, SLOT_COUNT, 2L << 30), false, 1))
        .isEqualTo(25_000);

    sizer.addMeasurement(
        25_000, new BatchMetrics(250_000_000_000L, 250_000_000_000L, 0, 0, 0, 0, 0, 0, 0));

    assertThat(
            sizer.estimateMillis(
                sizer.getTargetWeight(
                    1_000_000, new BatchSizer.Slots(SLOT_COUNT, SLOT_COUNT, 2L << 30), false, 1)))
        .isEqualTo(20_000);
    assertThat(sizer.estimateMillis(sizer.getMinWeight(SLOT_COUNT))).isEqualTo(5_000);
  }

  @Test
  void aSmallReadingStageRunsInTwoWavesUntilItsBatchesTakeLong() {
    long totalWeight = 80L << 20;
    long waveWeight = totalWeight / (2 * SLOT_COUNT);
    BatchSizer.Slots slots = new BatchSizer.Slots(SLOT_COUNT, 1, 2L << 30);
    BatchSizer sizer = new BatchSizer(totalWeight, 16 << 10, 1, false);
    long minWeight = sizer.getMinWeight(SLOT_COUNT);
    assertThat(minWeight).isEqualTo(waveWeight / 2);
    assertThat(sizer.getTargetWeight(totalWeight / 2, slots, false, 1)).isEqualTo(waveWeight);
    assertThat(sizer.getTargetWeight(totalWeight / 2, slots, true, 1)).isEqualTo(minWeight);
    assertThat(
            new BatchSizer(totalWeight, 16 << 10, 0, false)
                .getTargetWeight(totalWeight / 2, slots, false, 1))
        .isEqualTo(minWeight);
    assertThat(
            new BatchSizer(totalWeight, 16 << 10, 1, true)
                .getTargetWeight(totalWeight / 2, slots, false, 1))
        .isEqualTo(minWeight);
    sizer.addMeasurement(waveWeight, new BatchMetrics(50_000_000, 50_000_000, 0, 0, 0, 0, 0, 0, 0));
    assertThat(sizer.getTargetWeight(totalWeight / 2, slots, false, 1)).isEqualTo(waveWeight);
    sizer.addMeasurement(
        waveWeight, new BatchMetrics(2_000_000_000, 2_000_000_000, 0, 0, 0, 0, 0, 0, 0));
    assertThat(sizer.getTargetWeight(totalWeight / 2, slots, false, 1)).isEqualTo(minWeight);
  }

  @Test
  void alignsReadingBatchesBeforeTheLastWaves() {
    BatchSizer sizer = new BatchSizer(1_000_000, 16 << 10, 1, false);
    TaskRange tasks = new TaskRange(100, 115);

    assertThat(sizer.alignBatch(tasks, 100, 1_000_000, SLOT_COUNT))
        .isEqualTo(new TaskRange(100, 112));
    assertThat(sizer.alignBatch(tasks, 100, 300 * SLOT_COUNT, SLOT_COUNT)).isEqualTo(tasks);
    assertThat(sizer.alignBatch(new TaskRange(7, 8), 100, 1_000_000, SLOT_COUNT))
        .isEqualTo(new TaskRange(7, 8));
    assertThat(
            new BatchSizer(1_000_000, 16 << 10, 0, false)
                .alignBatch(tasks, 100, 1_000_000, SLOT_COUNT))
        .isEqualTo(tasks);
  }

  @Test
  void fetchedInputFitsInMemoryUnlessSlicesWouldBeTooSmall() {
    BatchSizer sizer = new BatchSizer(40L << 30, 16 << 10, 1, false);

    assertThat(
            sizer.getTargetWeight(
                40L << 30, new BatchSizer.Slots(SLOT_COUNT, SLOT_COUNT, 2L << 30), false, 1))
        .isEqualTo(128L << 20);
    assertThat(
            sizer.getTargetWeight(
                40L << 30, new BatchSizer.Slots(SLOT_COUNT, SLOT_COUNT, 128L << 20), false, 1))
        .isEqualTo(sizer.getMinWeight(SLOT_COUNT));
  }
}
