package io.lineal.table.scan;

import io.lineal.core.expression.Expression;
import io.lineal.core.expression.Expression.Call;
import io.lineal.core.expression.Expression.ColumnReference;
import io.lineal.core.expression.Expression.Literal;
import io.lineal.core.type.DataType;
import io.lineal.core.type.Field;
import io.lineal.format.pruning.BoundsPruner;
import io.lineal.format.pruning.ColumnBounds;
import io.lineal.table.iceberg.IcebergValues;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.ManifestFile;
import org.apache.iceberg.PartitionField;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.transforms.Transforms;
import org.apache.iceberg.types.Conversions;
import org.apache.iceberg.types.Type;
import org.apache.iceberg.types.Types;
import org.jspecify.annotations.Nullable;

/**
 * Tests one predicate against the transformed partition values of one spec. A transform that keeps
 * the order bounds its source column. A bucket is a virtual column after those of the schema.
 */
final class TransformPruner {
  /** The least and the greatest value of a partition field; null if all values are NULL. */
  private record ValueRange(@Nullable Object lower, @Nullable Object upper, boolean hasNulls) {}

  private final List<Field> schema;
  private final List<Types.NestedField> columns;
  private final List<PartitionField> fields;
  private final List<Types.NestedField> valueFields;
  private final Expression predicate;

  TransformPruner(
      List<Field> schema,
      List<Types.NestedField> columns,
      PartitionSpec spec,
      Expression predicate) {
    this.schema = schema;
    this.columns = columns;
    this.fields = spec.fields();
    this.valueFields = spec.partitionType().fields();
    this.predicate = addBucketTests(predicate);
  }

  boolean mayMatchManifest(ManifestFile manifest) {
    return manifest.partitions() == null
        || mayMatch(
            index -> {
              ManifestFile.PartitionFieldSummary summary = manifest.partitions().get(index);
              Object lower = decodeBound(index, summary.lowerBound());
              Object upper = decodeBound(index, summary.upperBound());
              return lower == null || upper == null
                  ? null
                  : new ValueRange(lower, upper, summary.containsNull());
            });
  }

  boolean mayMatchFile(DataFile file) {
    return mayMatch(
        index -> {
          Object value = file.partition().get(index, Object.class);
          return new ValueRange(value, value, value == null);
        });
  }

  private @Nullable Object decodeBound(int index, @Nullable ByteBuffer bound) {
    return Conversions.fromByteBuffer(valueFields.get(index).type(), bound);
  }

  private boolean mayMatch(IntFunction<@Nullable ValueRange> rangeByField) {
    return BoundsPruner.mayMatch(predicate, column -> findBounds(column, rangeByField));
  }

  private ColumnBounds findBounds(int column, IntFunction<@Nullable ValueRange> rangeByField) {
    boolean isVirtual = column >= schema.size();
    ColumnBounds bounds = ColumnBounds.UNKNOWN;
    for (int index = 0; index < fields.size(); index++) {
      PartitionField field = fields.get(index);
      boolean describesColumn =
          isVirtual
              ? index == column - schema.size()
              : field.sourceId() == columns.get(column).fieldId()
                  && (isBucket(field) || field.transform().preservesOrder())
                  && !field.transform().isIdentity();
      ValueRange range = describesColumn ? rangeByField.apply(index) : null;
      if (range == null) {
        continue;
      }
      Object lower = range.lower();
      Object upper = range.upper();
      if (lower == null || upper == null) {
        return new ColumnBounds(null, null, true, false);
      }
      TransformBounds inverse =
          isVirtual
              ? new TransformBounds(Transforms.identity(), DataType.INT)
              : new TransformBounds(field.transform(), schema.get(column).type());
      Literal minimum = inverse.findMinimum(lower, upper);
      Literal maximum = inverse.findMaximum(upper);
      if (minimum != null && maximum != null && !ColumnBounds.isInverted(minimum, maximum)) {
        return new ColumnBounds(minimum, maximum, range.hasNulls(), true);
      }
      bounds = new ColumnBounds(null, null, range.hasNulls(), true);
    }
    return bounds;
  }

  /** Makes {@code c = v} the equivalent {@code c = v AND bucket(c) = bucket(v)}; also for IN. */
  private Expression addBucketTests(Expression expression) {
    if (!(expression instanceof Call call)) {
      return expression;
    }
    List<Expression> arguments = call.arguments();
    return switch (call.function()) {
      case "and", "or", "not" ->
          createCall(call.function(), arguments.stream().map(this::addBucketTests).toList());
      case "=" ->
          addBucketTests(
              call, arguments.getFirst() instanceof Literal ? arguments.reversed() : arguments);
      case "in" -> addBucketTests(call, arguments);
      default -> call;
    };
  }

  /** {@code operands} are the tested value and its candidates. */
  private Expression addBucketTests(Call call, List<Expression> operands) {
    Expression tested = operands.getFirst();
    DataType type = tested.type();
    // Iceberg hashes an INT as it does the equal BIGINT.
    if (tested instanceof Call cast
        && cast.function().equals("cast")
        && type.equals(DataType.BIGINT)
        && cast.arguments().getFirst().type().equals(DataType.INT)) {
      tested = cast.arguments().getFirst();
    }
    List<Expression> candidates = operands.subList(1, operands.size());
    if (!(tested instanceof ColumnReference column)
        || !candidates.stream()
            .allMatch(value -> value instanceof Literal && value.type().equals(type))) {
      return call;
    }
    Types.NestedField source = columns.get(column.index());
    Type hashedType = type.equals(DataType.BIGINT) ? Types.LongType.get() : source.type();
    List<Expression> conjuncts = new ArrayList<>(List.of(call));
    for (int index = 0; index < fields.size(); index++) {
      PartitionField field = fields.get(index);
      if (field.sourceId() == source.fieldId() && isBucket(field)) {
        List<Expression> buckets =
            new ArrayList<>(List.of(new ColumnReference(schema.size() + index, DataType.INT)));
        candidates.forEach(value -> buckets.add(computeBucket(field, hashedType, (Literal) value)));
        conjuncts.add(createCall("in", buckets));
      }
    }
    return createCall("and", conjuncts);
  }

  private static Literal computeBucket(PartitionField field, Type type, Literal value) {
    int bucketCount = TransformBounds.getParameter(field.transform());
    return IcebergValues.createLiteral(
        DataType.INT,
        Transforms.bucket(bucketCount).bind(type).apply(IcebergValues.convertLiteral(value)));
  }

  private static boolean isBucket(PartitionField field) {
    return field.transform().toString().startsWith("bucket[");
  }

  private static Call createCall(String function, List<Expression> arguments) {
    return new Call(function, arguments, DataType.BOOLEAN, null);
  }
}
