package io.lineal.core.message;

import io.lineal.core.task.TaskRange;
import java.util.List;

/**
 * The relays of one stage attempt. The relay in a row and a column fetches the row's partitions
 * from the column's sources, so a reader asks the relays of one row in place of every source.
 *
 * @param workers the relays, row by row, and then the other workers. A source's column is its index
 *     modulo {@code columnCount}.
 * @param rows adjacent ranges in rising order, or for a broadcast all partitions in every row
 */
public record RelayGrid(List<WorkerAddress> workers, int columnCount, List<Row> rows) {
  /** {@code estimatedBytes} is the size of the partitions in all segments together. */
  public record Row(TaskRange partitions, long estimatedBytes) {}
}
