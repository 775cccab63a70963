package io.lineal.core.plan;

import io.lineal.core.table.TableTarget;
import io.lineal.core.type.Field;
import java.util.List;
import java.util.Objects;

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

  /**
   * Rows for the client, as Parquet files in the job's directory, ordered by task index.
   *
   * @param literalNames the names in {@code fields}, also nested ones, that are made from literals
   */
  record Result(List<Field> fields, List<String> literalNames) implements StageOutput {
    /** The plans of releases up to 0.4.0 have no {@code literalNames}. */
    public Result {
      literalNames = Objects.requireNonNullElse(literalNames, List.of());
    }

    public Result(List<Field> fields) {
      this(fields, List.of());
    }
  }

  /** Rows that are computed only for their errors, which fail the job before the group's commit. */
  record Discard() implements StageOutput {}
}
