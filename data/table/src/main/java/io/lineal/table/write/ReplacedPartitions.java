package io.lineal.table.write;

import io.lineal.core.table.PartitionField;
import io.lineal.core.table.TableTarget;
import io.lineal.core.table.Transform;
import io.lineal.storage.Store;
import io.lineal.table.iceberg.IcebergErrors;
import io.lineal.table.iceberg.IcebergValues;
import io.lineal.table.iceberg.Manifests;
import io.lineal.table.iceberg.TableChanges;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import org.apache.iceberg.ManifestContent;
import org.apache.iceberg.ManifestFile;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.StructLike;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.data.GenericRecord;
import org.apache.iceberg.expressions.Expression;
import org.apache.iceberg.expressions.Expressions;
import org.apache.iceberg.expressions.InclusiveMetricsEvaluator;
import org.apache.iceberg.expressions.ResidualEvaluator;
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
            .map(
                values ->
                    matchPartition(
                        target,
                        i -> values.get(i) != null,
                        i -> IcebergValues.convertLiteral(Objects.requireNonNull(values.get(i)))))
            .toList());
  }

  /** Returns whether each PARTITION clause selects one partition, and {@code written} has it. */
  static boolean areAllWritten(PartitionSpec spec, TableTarget target, Set<StructLike> written) {
    for (var values : target.clearedPartitions()) {
      StructLike partition = GenericRecord.create(spec.partitionType());
      for (int i = 0; i < values.size(); i++) {
        var value = values.get(i);
        if (value == null) {
          return false;
        }
        partition.set(i, IcebergValues.convertLiteral(value));
      }
      if (!written.contains(partition)) {
        return false;
      }
    }
    return true;
  }

  /**
   * Refuses a file of an earlier partition spec that may have rows of a replaced partition, which
   * Iceberg would keep. A file that lies entirely in a cleared partition is removed with it.
   */
  static void checkEarlierSpecs(
      Store store, TableMetadata table, TableTarget target, Set<StructLike> written) {

    Manifests manifests = new Manifests(store, table);
    List<ManifestFile> earlier =
        manifests
            .listLiveManifests(TableChanges.findLatestSnapshot(table, target), ManifestContent.DATA)
            .stream()
            .filter(manifest -> manifest.partitionSpecId() != table.defaultSpecId())
            .toList();
    if (earlier.isEmpty()) {
      return;
    }
    Expression cleared = createFilter(target);
    InclusiveMetricsEvaluator clearedBounds =
        new InclusiveMetricsEvaluator(table.schema(), cleared);
    InclusiveMetricsEvaluator writtenBounds =
        new InclusiveMetricsEvaluator(
            table.schema(),
            combineDisjuncts(
                written.stream()
                    .map(
                        partition ->
                            matchPartition(target, _ -> true, i -> partition.get(i, Object.class)))
                    .toList()));
    List<String> overlappingUris =
        manifests.mapDataFiles(
            earlier,
            file -> {
              Expression.Operation residual =
                  ResidualEvaluator.of(table.spec(file.specId()), cleared, true)
                      .residualFor(file.partition())
                      .op();
              boolean mayOverlap =
                  writtenBounds.eval(file)
                      || (residual != Expression.Operation.FALSE && clearedBounds.eval(file));
              return mayOverlap && residual != Expression.Operation.TRUE ? file.location() : null;
            });
    if (!overlappingUris.isEmpty()) {
      throw IcebergErrors.createUnsupportedException(
          target.name(),
          "has files of an earlier partitioning that may overlap the overwritten partitions, such as %s; rewrite the table first"
              .formatted(overlappingUris.getFirst()));
    }
  }

  /** The disjunction is balanced, because Iceberg evaluates it recursively. */
  private static Expression combineDisjuncts(List<Expression> filters) {
    if (filters.isEmpty()) {
      return Expressions.alwaysFalse();
    }
    int middle = filters.size() / 2;
    return middle == 0
        ? filters.getFirst()
        : Expressions.or(
            combineDisjuncts(filters.subList(0, middle)),
            combineDisjuncts(filters.subList(middle, filters.size())));
  }

  /** {@code hasValue} and {@code values} take the index of a partition field. */
  private static Expression matchPartition(
      TableTarget target, IntPredicate hasValue, IntFunction<@Nullable Object> values) {
    List<PartitionField> fields = target.layout().partitionFields();
    Expression filter = Expressions.alwaysTrue();
    for (int i = 0; i < fields.size(); i++) {
      if (hasValue.test(i) && fields.get(i).transform().kind() != Transform.Kind.VOID) {
        filter = Expressions.and(filter, matchValue(fields.get(i), values.apply(i)));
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
