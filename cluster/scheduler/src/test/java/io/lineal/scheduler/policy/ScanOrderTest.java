package io.lineal.scheduler.policy;

import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.core.file.InputFile;
import io.lineal.core.task.TaskRange;
import io.lineal.scheduler.jobs.PendingTasks;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class ScanOrderTest {
  @Test
  void largestCompressedFileStartsFirstWithTheEmptyTasksAfterIt() {
    List<InputFile> files =
        List.of(createFile("a.json", 150), createFile("b.json.gz", 150), createFile("c.GZ", 700));

    long[] weights = ScanWeights.divideBytes(10_000, files, 10);
    PendingTasks pending = createPendingTasks(weights);

    assertThat(weights).containsExactly(1000, 500, 1500, 0, 0, 0, 7000, 0, 0, 0);
    assertThat(pending.selectHeavyRange(pending.findHeavyTask(1000), 10))
        .isEqualTo(new TaskRange(6, 10));
  }

  @Test
  void stripesAdvanceTogetherAndAReturnedTaskIsNext() {
    long[] weights = new long[400];
    Arrays.fill(weights, 100);
    PendingTasks pending = createPendingTasks(weights);
    List<Integer> starts = new ArrayList<>();

    for (int batch = 0; batch < 6; batch++) {
      starts.add(pending.getNextTask(4));
      pending.removeTasks(pending.selectRange(starts.getLast(), 400, 1000));
    }
    pending.addTasks(new TaskRange(300, 310));

    assertThat(starts).containsExactly(0, 100, 200, 300, 10, 110);
    assertThat(pending.getNextTask(4)).isEqualTo(300);
    assertThat(pending.getNextTask(1)).isEqualTo(20);
  }

  private static PendingTasks createPendingTasks(long[] weights) {
    PendingTasks pending = new PendingTasks(new TaskWeights(weights, 0));
    pending.addTasks(new TaskRange(0, weights.length));
    return pending;
  }

  private static InputFile createFile(String name, long size) {
    return new InputFile("s3://input/" + name, size, null, Map.of());
  }
}
