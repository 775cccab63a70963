package io.lineal.planner.analyzer.query;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The DataFrame steps that a column has passed, as a linked list with the latest first. */
public final class PlanIds {
  static final PlanIds NONE = new PlanIds(new SetOperation(), null);

  /**
   * How a step's column has reached the present one.
   *
   * @param rightJoinIds the joins that it has entered from the right. They differ for two reads of
   *     one step, as in {@code a.join(a.where(...))}
   */
  record Origin(Output output, List<String> rightJoinIds, boolean passesSetOperation) {}

  sealed interface Entry {}

  /** The column is number {@code index} of the step's {@code columnCount}. */
  record Output(String stepId, int index, int columnCount) implements Entry {}

  private record RightInput(String joinId) implements Entry {}

  private record SetOperation() implements Entry {}

  private final Entry entry;
  private final @Nullable PlanIds earlier;

  private PlanIds(Entry entry, @Nullable PlanIds earlier) {
    this.entry = entry;
    this.earlier = earlier;
  }

  PlanIds add(Output output) {
    return new PlanIds(output, this);
  }

  public PlanIds addRightInput(String joinId) {
    return new PlanIds(new RightInput(joinId), this);
  }

  public PlanIds addSetOperation() {
    return new PlanIds(new SetOperation(), this);
  }

  boolean isLatest(String stepId) {
    return entry instanceof Output output
        ? output.stepId().equals(stepId)
        : earlier != null && earlier.isLatest(stepId);
  }

  boolean contains(String stepId) {
    return findOrigin(stepId) != null;
  }

  boolean passesSetOperation(String stepId) {
    Origin origin = findOrigin(stepId);
    return origin != null && origin.passesSetOperation();
  }

  @Nullable Origin findOrigin(String stepId) {
    List<String> rightJoinIds = new ArrayList<>();
    boolean passesSetOperation = false;
    for (PlanIds ids = this; ids != null; ids = ids.earlier) {
      switch (ids.entry) {
        case RightInput(String joinId) -> rightJoinIds.add(joinId);
        case SetOperation _ -> passesSetOperation = true;
        case Output output when output.stepId().equals(stepId) -> {
          return new Origin(output, rightJoinIds, passesSetOperation);
        }
        case Output _ -> {}
      }
    }
    return null;
  }
}
