package io.lineal.core.table;

import io.lineal.core.type.DataType;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One clause of ALTER TABLE. A path names a column or a nested field, in any letter case. */
public sealed interface TableAlteration {
  record AddColumn(List<String> path, DataType type, @Nullable String comment)
      implements TableAlteration {}

  record DropColumn(List<String> path, boolean ifExists) implements TableAlteration {}

  record RenameColumn(List<String> path, String newName) implements TableAlteration {}

  record SetColumnType(List<String> path, DataType type) implements TableAlteration {}

  record SetColumnComment(List<String> path, String comment) implements TableAlteration {}

  record SetNotNull(List<String> path, boolean isNotNull) implements TableAlteration {}

  /** {@code predecessor} is the name of a sibling, or null for FIRST. */
  record MoveColumn(List<String> path, @Nullable String predecessor) implements TableAlteration {}

  record ChangeProperties(PropertyChange properties) implements TableAlteration {}

  /**
   * ADD, DROP or REPLACE PARTITION FIELD.
   *
   * @param removed an identity transform can also stand for the name of a partition field
   */
  record ChangePartitionField(
      @Nullable PartitionField removed, @Nullable PartitionField added, @Nullable String addedName)
      implements TableAlteration {}

  /** A null {@code distributionMode} keeps the table's. */
  record SetWriteOrder(@Nullable String distributionMode, List<WriteOrder.SortField> sortFields)
      implements TableAlteration {}
}
