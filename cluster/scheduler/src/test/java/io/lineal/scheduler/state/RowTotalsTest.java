package io.lineal.scheduler.state;

import static io.lineal.core.task.RowCounts.Kind.BROADCAST;
import static io.lineal.core.task.RowCounts.Kind.PARTITIONS;
import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.core.task.RowCounts;
import io.lineal.core.task.TaskResults;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class RowTotalsTest {
  private final RowTotals producer = new RowTotals();
  private final RowTotals consumer = new RowTotals();

  @BeforeEach
  void writeTenRows() {
    producer.addBatch(createWrite(10, 10), 0);
  }

  @Test
  void findsALostRow() {
    consumer.addBatch(createReads(PARTITIONS, 4), 0);
    consumer.addBatch(createReads(PARTITIONS, 5), 0);

    assertThat(findMismatch()).isEqualTo("has received 9 rows, but stage 1 has written 10");
  }

  @Test
  void findsARowThatOneOfTwoReadsHasLost() {
    consumer.addBatch(createReads(PARTITIONS, 10, 9), 0);

    assertThat(findMismatch()).contains("9 rows");
  }

  @Test
  void findsAnIncompleteBroadcast() {
    consumer.addBatch(createReads(BROADCAST, 10), 0);
    consumer.addBatch(createReads(BROADCAST, 10), 0);
    assertThat(findMismatch()).isNull();

    consumer.addBatch(createReads(BROADCAST, 9), 0);
    assertThat(findMismatch()).contains("9 rows");
  }

  @Test
  void permitsOnlyFewerRowsIfABatchHasStoppedEarly() {
    consumer.addBatch(createReads(PARTITIONS), 0);
    consumer.addBatch(createReads(PARTITIONS, 4), 0);
    assertThat(findMismatch()).isNull();

    consumer.addBatch(createReads(PARTITIONS, 7), 0);
    assertThat(findMismatch()).contains("11 rows");
  }

  @Test
  void countsTheUndividedInputOfASkewSplitOnce() {
    consumer.addBatch(createReads(PARTITIONS, 10), 0);
    consumer.addBatch(createReads(PARTITIONS, 10), 2);
    assertThat(findMismatch()).isNull();

    consumer.addBatch(createReads(PARTITIONS, 1), 1);
    assertThat(findMismatch()).contains("11 rows");
  }

  @Test
  void skipsOnlyARecomputedPartialAggregation() {
    consumer.addBatch(createReads(PARTITIONS, 8), 0);
    producer.addRecomputedBatch(createWrite(10, 10));
    assertThat(findMismatch()).contains("8 rows");

    producer.addRecomputedBatch(createWrite(10, 8));
    assertThat(findMismatch()).isNull();
  }

  @Test
  void skipsAStageThatAnEarlierReleaseHasBegun() {
    producer.addBatch(new TaskResults(new long[] {5}, new long[1]), 0);
    consumer.addBatch(createReads(PARTITIONS, 15), 0);

    assertThat(findMismatch()).isNull();
  }

  private String findMismatch() {
    return consumer.findMismatch(_ -> producer);
  }

  private static TaskResults createWrite(long taskRowCount, long writtenRowCount) {
    return new TaskResults(new long[] {taskRowCount}, new long[1])
        .withCounts(new RowCounts(writtenRowCount, List.of()));
  }

  private static TaskResults createReads(RowCounts.Kind kind, long... rowCounts) {
    return createWrite(0, 0)
        .withCounts(
            new RowCounts(
                0,
                Arrays.stream(rowCounts)
                    .mapToObj(count -> new RowCounts.Read(1, kind, count))
                    .toList()));
  }
}
