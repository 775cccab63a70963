package io.lineal.core.plan;

import io.lineal.core.error.ErrorSite;
import java.util.List;

/**
 * One stage. Ids start at 1, and a stage reads only stages with smaller ids.
 *
 * @param taskCount equals the partition count of every input that is not broadcast
 * @param spareTaskCount how many of these tasks exist only in case the input is far larger than
 *     estimated
 * @param inputs one entry per producer stage and kind of read
 * @param commitGroup the number of COMMIT statements before the first use of the stage; it starts
 *     only after all earlier groups are published
 * @param estimatedBytes the estimated uncompressed size of all rows that the stage reads
 * @param estimatedSourceRowCount the rows that it reads from tables or generates
 * @param site the start of the first statement whose output needs the stage
 */
public record StagePlan(
    int id,
    String description,
    PlanNode root,
    int taskCount,
    int spareTaskCount,
    List<StageInput> inputs,
    StageOutput output,
    int commitGroup,
    Determinism determinism,
    Determinism effectiveDeterminism,
    List<Origin> origins,
    List<Origin> inheritedOrigins,
    long estimatedBytes,
    long estimatedSourceRowCount,
    ErrorSite site) {

  /** Describes a stage that no script has produced. */
  public StagePlan(
      int id,
      String description,
      PlanNode root,
      int taskCount,
      List<StageInput> inputs,
      StageOutput output,
      int commitGroup,
      Determinism determinism,
      Determinism effectiveDeterminism,
      List<Origin> origins,
      List<Origin> inheritedOrigins,
      long estimatedBytes) {
    this(
        id,
        description,
        root,
        taskCount,
        0,
        inputs,
        output,
        commitGroup,
        determinism,
        effectiveDeterminism,
        origins,
        inheritedOrigins,
        estimatedBytes,
        0,
        ErrorSite.NONE);
  }

  /**
   * Returns whether the output is <i>aligned</i>: partition {@code i} has the rows of task {@code
   * i}, and no others. A reader then needs only the segments that contain its own tasks.
   *
   * @param attemptTaskCount exceeds {@code taskCount} if the further parts of a skew split write to
   *     the partition of the first part
   */
  public boolean hasAlignedOutput(int attemptTaskCount) {
    return attemptTaskCount == taskCount
        && output.equals(new StageOutput.Shuffle(new Partitioning.ByTask(taskCount)));
  }

  public StagePlan withOutput(StageOutput newOutput) {
    return new StagePlan(
        id,
        description,
        root,
        taskCount,
        spareTaskCount,
        inputs,
        newOutput,
        commitGroup,
        determinism,
        effectiveDeterminism,
        origins,
        inheritedOrigins,
        estimatedBytes,
        estimatedSourceRowCount,
        site);
  }
}
