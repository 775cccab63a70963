package io.lineal.planner.logical;

import io.lineal.core.expression.Expression.ColumnReference;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A relation that is evaluated once, however many {@link SharedRead} nodes refer to it (F38). The
 * optimizer replaces its plan in place. Instances are compared by identity.
 */
public final class SharedPlan {
  /**
   * Says that many rows have NULL in {@code columns}, which include {@code key}. Every reader is a
   * join in which a NULL {@code key} matches nothing, and none emits these columns of such a row.
   */
  public record Mask(ColumnReference key, Set<ColumnReference> columns) {}

  /**
   * Says that the plan has the rows that one statement writes to a table.
   *
   * @param keepsRows whether they join earlier rows of the table
   * @param removesRows whether the statement can remove earlier rows; an update does not
   * @param updatedColumns the columns of the plan in which an earlier row can get another value
   * @param address for DELETE, UPDATE and MERGE, the column that identifies the changed row; it is
   *     NULL for an inserted one
   */
  public record Write(
      String tableName,
      boolean keepsRows,
      boolean insertsRows,
      boolean removesRows,
      List<ColumnReference> updatedColumns,
      @Nullable ColumnReference address,
      @Nullable Clauses clauses) {}

  /**
   * Describes the clauses of DELETE, UPDATE or MERGE.
   *
   * @param index the column with the index of the clause that accepts the row
   * @param addsEveryRow whether each row of the plan has a clause that adds a row to the table
   */
  public record Clauses(ColumnReference index, boolean addsEveryRow) {}

  private final String name;
  private final @Nullable Mask mask;
  private LogicalNode plan;
  private @Nullable Write write;
  private boolean holdsRemovedRows;

  public SharedPlan(String name, LogicalNode plan) {
    this(name, plan, null);
  }

  public SharedPlan(String name, LogicalNode plan, @Nullable Mask mask) {
    this.name = name;
    this.plan = plan;
    this.mask = mask;
  }

  /**
   * Returns the column whose NULLs a shuffle by {@code keys} should spread over all partitions, or
   * null. No operator above the readers can rely on a partitioning by a masked column.
   */
  public @Nullable ColumnReference findSpreadKey(List<ColumnReference> keys) {
    return mask == null || Collections.disjoint(keys, mask.columns()) ? null : mask.key();
  }

  public String getName() {
    return name;
  }

  public LogicalNode getPlan() {
    return plan;
  }

  /** Returns another relation with the properties of this one. */
  public SharedPlan withPlan(LogicalNode newPlan) {
    SharedPlan copy = new SharedPlan(name, newPlan, mask);
    copy.write = write;
    copy.holdsRemovedRows = holdsRemovedRows;
    return copy;
  }

  public void setPlan(LogicalNode plan) {
    this.plan = plan;
  }

  public @Nullable Write getWrite() {
    return write;
  }

  public void setWrite(Write write) {
    this.write = write;
  }

  @Override
  public String toString() {
    return name;
  }

  /** Returns whether the plan gives the addresses that DELETE, UPDATE or MERGE removes. */
  public boolean holdsRemovedRows() {
    return holdsRemovedRows;
  }

  public void markAsRemovedRows() {
    holdsRemovedRows = true;
  }
}
