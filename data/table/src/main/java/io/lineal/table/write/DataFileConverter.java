package io.lineal.table.write;

import io.lineal.core.expression.Expression;
import io.lineal.core.file.DataFile;
import io.lineal.core.table.TableBase;
import io.lineal.core.table.TableTarget;
import io.lineal.table.iceberg.IcebergValues;
import io.lineal.table.location.TableLocations;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.apache.iceberg.DataFiles;
import org.apache.iceberg.FileFormat;
import org.apache.iceberg.Metrics;
import org.apache.iceberg.PartitionData;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.types.Conversions;
import org.apache.iceberg.types.Type;
import org.apache.iceberg.types.Types;
import org.jspecify.annotations.Nullable;

/** Turns written files into manifest entries. */
final class DataFileConverter {

  private final String tableLocation;
  private final List<Types.NestedField> columns;
  private final PartitionSpec spec;
  private final DataFiles.Builder builder;
  private final PartitionData partition;

  DataFileConverter(TableTarget target, PartitionSpec spec) {
    this.tableLocation =
        Optional.ofNullable(target.base()).map(TableBase::location).orElse(target.location());
    this.columns = spec.schema().columns();
    this.spec = spec;
    this.builder = DataFiles.builder(spec).withFormat(FileFormat.PARQUET);
    this.partition = new PartitionData(spec.partitionType());
  }

  org.apache.iceberg.DataFile convertFile(DataFile file) {
    if (spec.isPartitioned()) {
      for (int i = 0; i < partition.size(); i++) {
        partition.set(i, IcebergValues.convertLiteral(file.partitionValues().get(i)));
      }
      builder.withPartition(partition);
    }
    return builder
        .withPath(TableLocations.applyScheme(file.uri(), tableLocation))
        .withFileSizeInBytes(file.size())
        .withMetrics(convertMetrics(file))
        .build();
  }

  private Metrics convertMetrics(DataFile file) {
    Map<Integer, Long> sizes = new HashMap<>();
    Map<Integer, Long> valueCounts = new HashMap<>();
    Map<Integer, Long> nullCounts = new HashMap<>();
    Map<Integer, Long> nanCounts = new HashMap<>();
    Map<Integer, ByteBuffer> lowerBounds = new HashMap<>();
    Map<Integer, ByteBuffer> upperBounds = new HashMap<>();
    for (DataFile.ColumnMetrics metrics : file.metrics()) {
      Types.NestedField column = columns.get(metrics.column());
      if (column.type().isNestedType()) {
        continue;
      }

      sizes.put(column.fieldId(), metrics.size());
      valueCounts.put(column.fieldId(), file.rowCount());
      nullCounts.put(column.fieldId(), metrics.nullCount());
      if (column.type().typeId() == Type.TypeID.FLOAT
          || column.type().typeId() == Type.TypeID.DOUBLE) {
        nanCounts.put(column.fieldId(), metrics.nanCount());
      }
      putBound(lowerBounds, column, metrics.lowerBound());
      putBound(upperBounds, column, metrics.upperBound());
    }
    return new Metrics(
        file.rowCount(), sizes, valueCounts, nullCounts, nanCounts, lowerBounds, upperBounds);
  }

  private static void putBound(
      Map<Integer, ByteBuffer> bounds,
      Types.NestedField column,
      Expression.@Nullable Literal bound) {
    if (bound != null && bound.value() != null) {
      bounds.put(
          column.fieldId(),
          Conversions.toByteBuffer(column.type(), IcebergValues.convertLiteral(bound)));
    }
  }
}
