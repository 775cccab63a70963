package io.lineal.functions.expression;

import io.lineal.core.column.Column;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The rows that a node evaluates. Slots hold the input columns and the common subexpressions. A
 * conditional branch runs in a child frame, which gathers a slot from its parent on first use.
 */
public final class EvaluationFrame {
  private final int rowCount;
  private final @Nullable Column[] slots;
  private final @Nullable EvaluationFrame parent;
  private final int[] parentRows;

  private EvaluationFrame(
      int rowCount, int slotCount, @Nullable EvaluationFrame parent, int[] parentRows) {
    this.rowCount = rowCount;
    this.slots = new Column[slotCount];
    this.parent = parent;
    this.parentRows = parentRows;
  }

  public EvaluationFrame(int rowCount, int slotCount) {
    this(rowCount, slotCount, null, new int[0]);
  }

  public int getRowCount() {
    return rowCount;
  }

  /** Returns the frame of a rising subset; {@code rows} must not change while it is in use. */
  public EvaluationFrame createChild(int[] rows, int count) {
    return count == rowCount ? this : new EvaluationFrame(count, slots.length, this, rows);
  }

  /** Returns a frame of unrelated rows whose slots are all empty. */
  EvaluationFrame createDetached(int newRowCount) {
    return new EvaluationFrame(newRowCount, slots.length);
  }

  public void setSlot(int slot, Column column) {
    slots[slot] = column;
  }

  public @Nullable Column findSlot(int slot) {
    Column column = slots[slot];
    Column inherited = column == null && parent != null ? parent.findSlot(slot) : null;
    if (inherited != null) {
      column = inherited.gatherRows(parentRows, 0, rowCount);
      slots[slot] = column;
    }
    return column;
  }

  public Column getSlot(int slot) {
    return Objects.requireNonNull(findSlot(slot));
  }
}
