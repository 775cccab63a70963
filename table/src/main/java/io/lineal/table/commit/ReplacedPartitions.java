package io.lineal.table.commit;

import io.lineal.core.plan.Expression.Literal;
import io.lineal.core.table.PartitionField;
import io.lineal.core.table.TableTarget;
import io.lineal.core.table.Transform;
import io.lineal.table.iceberg.IcebergValues;
import java.util.List;
import org.apache.iceberg.expressions.Expression;
import org.apache.iceberg.expressions.Expressions;
import org.apache.iceberg.expressions.UnboundTerm;
import org.apache.iceberg.transforms.Transforms;
import org.apache.iceberg.util.NaNUtil;
import org.jspecify.annotations.Nullable;

/** Describes the partitions that an overwrite replaces as a filter on rows. */
final class ReplacedPartitions {
  private ReplacedPartitions() {}

  /** Matches the target's cleared partitions. */
  static Expression createFilter(TableTarget target) {
    return combineDisjuncts(
        target.clearedPartitions().stream()
            .distinct()
            .map(values -> matchPartition(target.layout().partitionFields(), values))
            .toList());
  }

  /** The disjunction is balanced, because Iceberg evaluates it recursively. */
  private static Expression combineDisjuncts(List<Expression> filters) {
    int middle = filters.size() / 2;
    return middle == 0
        ? filters.getFirst()
        : Expressions.or(
            combineDisjuncts(filters.subList(0, middle)),
            combineDisjuncts(filters.subList(middle, filters.size())));
  }

  private static Expression matchPartition(
      List<PartitionField> fields, List<? extends @Nullable Literal> values) {
    Expression filter = Expressions.alwaysTrue();
    for (int i = 0; i < fields.size(); i++) {
      Literal value = values.get(i);
      if (value != null && fields.get(i).transform().kind() != Transform.Kind.VOID) {
        filter =
            Expressions.and(filter, matchValue(fields.get(i), IcebergValues.convertLiteral(value)));
      }
    }
    return filter;
  }

  private static Expression matchValue(PartitionField field, @Nullable Object value) {
    UnboundTerm<Object> term = createTerm(field);
    if (value == null) {
      return Expressions.isNull(term);
    }
    return NaNUtil.isNaN(value) ? Expressions.isNaN(term) : Expressions.equal(term, value);
  }

  @SuppressWarnings("unchecked") // Iceberg checks a literal's type when it binds the predicate.
  private static UnboundTerm<Object> createTerm(PartitionField field) {
    return field.transform().equals(Transform.IDENTITY)
        ? Expressions.ref(field.getSourcePath())
        : (UnboundTerm<Object>)
            Expressions.transform(
                field.getSourcePath(), Transforms.fromString(field.transform().toString()));
  }
}
