package io.lineal.table;

import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.transaction.ConcurrentJobs;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class RunningJobsTest {
  @Test
  void completeListProvesTheEndOfEveryOtherJob() {
    ConcurrentJobs jobs = ConcurrentJobs.collectJobIds(Stream.of("d", "b"));

    assertThat(Stream.of("a", "b", "c", "d", "e").filter(jobs::provesEnd))
        .containsExactly("a", "c", "e");
  }

  @Test
  void truncatedListProvesNothingAboutGreaterIds() {
    ConcurrentJobs jobs =
        ConcurrentJobs.collectJobIds(IntStream.range(0, 100).mapToObj(i -> "job-" + (900 - 2 * i)));

    assertThat(Stream.of("job-702", "job-703", "job-899", "job-900").filter(jobs::provesEnd))
        .containsExactly("job-703");
  }
}
