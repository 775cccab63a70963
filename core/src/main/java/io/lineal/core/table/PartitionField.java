package io.lineal.core.table;

import java.util.List;
import java.util.Locale;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;

/**
 * A transformed column, by which a table is partitioned or sorted.
 *
 * @param source the column's name, followed by those of nested struct fields. It is empty for a
 *     VOID transform whose column was dropped.
 */
public record PartitionField(Transform transform, List<String> source) {
  public static PartitionField createIdentity(String columnName) {
    return new PartitionField(Transform.IDENTITY, List.of(columnName));
  }

  /** Returns whether the value is that of a top-level column, and so needs no projection. */
  public boolean isColumn() {
    return transform.equals(Transform.IDENTITY) && source.size() == 1;
  }

  /** Returns the identity partition columns, which the PARTITION clause of INSERT names. */
  public static List<String> listColumnNames(List<PartitionField> fields) {
    return fields.stream()
        .filter(PartitionField::isColumn)
        .map(PartitionField::getSourcePath)
        .toList();
  }

  public String getSourcePath() {
    return String.join(".", source);
  }

  /** Returns the field in Spark's spelling, such as {@code days(ts)}. */
  public String formatCall(UnaryOperator<String> nameQuoter) {
    String path = source.stream().map(nameQuoter).collect(Collectors.joining("."));
    String function = transform.kind().name().toLowerCase(Locale.ROOT);
    return switch (transform.kind()) {
      case IDENTITY -> path;
      case YEAR, MONTH, DAY, HOUR -> "%ss(%s)".formatted(function, path);
      case BUCKET, TRUNCATE -> "%s(%d, %s)".formatted(function, transform.parameter(), path);
      case VOID -> "%s(%s)".formatted(function, path);
    };
  }

  /** Returns the field as in PARTITIONED BY, such as {@code bucket(16, id)}. */
  @Override
  public String toString() {
    return transform.equals(Transform.IDENTITY)
        ? getSourcePath()
        : "%s(%s%s)"
            .formatted(
                transform.kind().name().toLowerCase(Locale.ROOT),
                transform.parameter() == 0 ? "" : transform.parameter() + ", ",
                getSourcePath());
  }
}
