package io.lineal.core.plan;

import io.lineal.core.table.TableTarget;
import io.lineal.core.type.Field;
import java.util.List;

/** The destination of a stage's rows. */
public sealed interface StageOutput {
  /** Segments that other stages read. */
  record Shuffle(Partitioning partitioning) implements StageOutput {}

  /**
   * Data files of a table.
   *
   * <p>The outputs of one commit group are published in stage order, once all are staged.
   */
  record TableWrite(TableTarget target) implements StageOutput {}

  /** Rows for the client, as Parquet files in the job's directory, ordered by task index. */
  record Result(List<Field> fields) implements StageOutput {}

  /** Rows that are computed only for their errors, which fail the job before the group's commit. */
  record Discard() implements StageOutput {}
}
