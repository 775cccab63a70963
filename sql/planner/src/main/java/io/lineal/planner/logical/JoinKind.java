package io.lineal.planner.logical;

/** Join semantics. A right outer join is a LEFT join with its inputs exchanged. */
public enum JoinKind {
  INNER,
  LEFT,
  FULL,
  SEMI,
  ANTI,
  /** A LEFT join that fails if a left row has two matches. */
  SINGLE,
  /** Each left row once, with the result of EXISTS or IN. */
  MARK;

  public boolean emitsRightColumns() {
    return this != SEMI && this != ANTI && this != MARK;
  }
}
