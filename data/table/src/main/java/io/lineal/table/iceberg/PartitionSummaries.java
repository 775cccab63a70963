package io.lineal.table.iceberg;

import io.lineal.core.table.OutputManifest;
import io.lineal.core.table.OutputManifest.PartitionSummary;
import java.nio.ByteBuffer;
import java.util.Base64;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.apache.iceberg.GenericPartitionFieldSummary;
import org.apache.iceberg.ManifestFile.PartitionFieldSummary;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.types.Comparators;
import org.apache.iceberg.types.Conversions;
import org.apache.iceberg.types.Type;
import org.apache.iceberg.types.Types;
import org.apache.iceberg.util.ByteBuffers;
import org.jspecify.annotations.Nullable;

/** Converts and merges the ranges of partition values by which readers skip a manifest. */
final class PartitionSummaries {
  private PartitionSummaries() {}

  static PartitionSummary encodeSummary(PartitionFieldSummary summary) {
    return new PartitionSummary(
        summary.containsNull(),
        summary.containsNaN(),
        encodeBound(summary.lowerBound()),
        encodeBound(summary.upperBound()));
  }

  static PartitionFieldSummary decodeSummary(PartitionSummary summary) {
    return new GenericPartitionFieldSummary(
        summary.containsNull(),
        summary.containsNan(),
        decodeBound(summary.lowerBound()),
        decodeBound(summary.upperBound()));
  }

  static List<PartitionSummary> mergeSummaries(PartitionSpec spec, List<OutputManifest> manifests) {
    List<Types.NestedField> fields = spec.partitionType().fields();
    return IntStream.range(0, fields.size())
        .mapToObj(
            index ->
                mergeField(
                    fields.get(index).type(),
                    manifests.stream().map(manifest -> manifest.partitions().get(index)).toList()))
        .toList();
  }

  private static PartitionSummary mergeField(Type type, List<PartitionSummary> summaries) {
    Comparator<String> order =
        Comparator.comparing(
            bound -> Conversions.fromByteBuffer(type, decodeBound(bound)),
            Comparators.<Object>forType(type.asPrimitiveType()));
    return new PartitionSummary(
        summaries.stream().anyMatch(PartitionSummary::containsNull),
        summaries.stream().anyMatch(PartitionSummary::containsNan),
        summaries.stream()
            .map(PartitionSummary::lowerBound)
            .filter(Objects::nonNull)
            .min(order)
            .orElse(null),
        summaries.stream()
            .map(PartitionSummary::upperBound)
            .filter(Objects::nonNull)
            .max(order)
            .orElse(null));
  }

  private static @Nullable String encodeBound(@Nullable ByteBuffer bound) {
    return bound == null
        ? null
        : Base64.getEncoder().encodeToString(ByteBuffers.toByteArray(bound));
  }

  private static @Nullable ByteBuffer decodeBound(@Nullable String bound) {
    return bound == null ? null : ByteBuffer.wrap(Base64.getDecoder().decode(bound));
  }
}
