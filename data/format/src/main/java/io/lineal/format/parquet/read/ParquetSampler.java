package io.lineal.format.parquet.read;

import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import io.lineal.core.file.InputFile;
import io.lineal.core.table.Catalog;
import io.lineal.core.type.Field;
import io.lineal.format.parquet.read.ArrowDurations.DurationLeaf;
import io.lineal.format.pruning.ColumnBounds;
import io.lineal.format.scan.ParallelReads;
import io.lineal.format.scan.PinnedFile;
import io.lineal.format.scan.ReadOptions;
import io.lineal.format.schema.FieldNames;
import io.lineal.format.schema.FileSummary;
import io.lineal.format.schema.Samples;
import io.lineal.format.schema.StatisticsMerger;
import io.lineal.format.schema.TableSample;
import io.lineal.format.schema.TypeWidening;
import io.lineal.storage.Store;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.parquet.format.ColumnMetaData;
import org.apache.parquet.format.RowGroup;

/** Merges the schemas and statistics in the footers of Parquet files. */
public final class ParquetSampler {
  /**
   * The row groups per file whose statistics are decoded, which happens before the JIT has warmed
   * up.
   */
  private static final int ROW_GROUP_COUNT = 4;

  private record SampledFile(FileSummary summary, List<DurationLeaf> durations) {}

  private ParquetSampler() {}

  public static TableSample sampleFiles(Store store, List<InputFile> files, ReadOptions options) {
    List<Field> declaredSchema = options.findSchema();
    if (declaredSchema != null) {
      return new TableSample(
          declaredSchema,
          Map.of(),
          ParallelReads.readFiles(store, files, ParquetSampler::estimateFile));
    }
    List<SampledFile> sampled = ParallelReads.readFiles(store, files, ParquetSampler::sampleFile);
    List<FileSummary> summaries = sampled.stream().map(SampledFile::summary).toList();
    // A scan compares each file's units with these, also outside the sample.
    Map<String, String> units = new HashMap<>();
    for (SampledFile file : sampled) {
      for (DurationLeaf duration : file.durations()) {
        units.putIfAbsent(ArrowDurations.OPTION_PREFIX + duration.path(), duration.unit().name());
      }
    }
    return new TableSample(mergeSchemas(summaries), units, summaries);
  }

  private static SampledFile sampleFile(PinnedFile input) {
    ParquetFile file = new ParquetFile(input);
    return new SampledFile(summarizeFile(input, file), file.getDurations().listDurations());
  }

  /** A corrupt file adds nothing to the estimates, and fails only a scan that reads it. */
  private static FileSummary estimateFile(PinnedFile input) {
    try {
      return sampleFile(input).summary();
    } catch (LinealException e) {
      if (e.getCode() != ErrorCode.CORRUPT_INPUT) {
        throw e;
      }
      return new FileSummary(input.getUri(), List.of(), 0, 0, List.of());
    }
  }

  private static List<Field> mergeSchemas(List<FileSummary> summaries) {
    List<Field> schema = new ArrayList<>();
    for (FileSummary summary : summaries) {
      Field field = TypeWidening.mergeFields(schema, summary.fields());
      if (field != null) {
        FileSummary first =
            summaries.stream()
                .filter(other -> FieldNames.findField(other.fields(), field.name()) >= 0)
                .findFirst()
                .orElseThrow();
        throw new LinealException(
            ErrorCode.CORRUPT_INPUT,
            "Column '%s' has the type %s in %s, but %s in %s. Rewrite one of the files, or leave the column out with the option schema"
                .formatted(
                    field.name(),
                    field.type(),
                    summary.uri(),
                    first.fields().get(FieldNames.findField(first.fields(), field.name())).type(),
                    first.uri()));
      }
    }
    return schema;
  }

  private static FileSummary summarizeFile(PinnedFile input, ParquetFile file) {
    List<FileField> stored =
        file.getFields().stream()
            .filter(field -> field.streamLeaves().findAny().isPresent())
            .toList();
    long rowCount = countRows(file.getRowGroups());
    List<RowGroup> sampled = Samples.selectEvenly(file.getRowGroups(), ROW_GROUP_COUNT);
    double scale = (double) rowCount / Math.max(countRows(sampled), 1);
    return new FileSummary(
        input.getUri(),
        stored.stream()
            .map(field -> new Field(field.getName(), field.type()))
            .map(file.getSparkSchema()::restoreIntervals)
            .toList(),
        input.getSize(),
        rowCount,
        stored.stream()
            .map(
                field ->
                    StatisticsMerger.mergeStatistics(
                        sampled.stream().map(rowGroup -> summarizeChunks(rowGroup, field)).toList(),
                        field.type(),
                        scale))
            .toList());
  }

  private static long countRows(List<RowGroup> rowGroups) {
    return rowGroups.stream().mapToLong(RowGroup::getNum_rows).sum();
  }

  private static Catalog.ColumnStatistics summarizeChunks(RowGroup rowGroup, FileField field) {
    ColumnBounds bounds = ChunkStatistics.readStatedBounds(rowGroup, field, field.type());
    long byteCount =
        field
            .streamLeaves()
            .mapToLong(leaf -> estimateDecodedBytes(getChunk(rowGroup, leaf), leaf))
            .sum();
    Long distinctCount = null;
    if (field.isLeaf() && getChunk(rowGroup, field).isSetStatistics()) {
      // Only a count far below the row count says anything about other row groups.
      long count = getChunk(rowGroup, field).getStatistics().getDistinct_count();
      distinctCount = count > 0 && count < rowGroup.getNum_rows() / 4 ? count : null;
    }
    return new Catalog.ColumnStatistics(
        byteCount, distinctCount, bounds.minimum(), bounds.maximum());
  }

  private static ColumnMetaData getChunk(RowGroup rowGroup, FileField leaf) {
    return rowGroup.getColumns().get(leaf.leafIndex()).getMeta_data();
  }

  private static long estimateDecodedBytes(ColumnMetaData chunk, FileField leaf) {
    long valueCount = chunk.getNum_values();
    return switch (leaf.type().getLayout()) {
      case BYTES ->
          Math.max(
              chunk.getTotal_uncompressed_size(),
              valueCount * (Integer.BYTES + estimateStringBytes(chunk)));
      case INT128 -> valueCount * 2 * Long.BYTES;
      default -> valueCount * Long.BYTES;
    };
  }

  /** A dictionary hides the length of the values, but the bounds are two examples of it. */
  private static int estimateStringBytes(ColumnMetaData chunk) {
    boolean hasBounds =
        chunk.isSetStatistics()
            && chunk.getStatistics().isSetMin_value()
            && chunk.getStatistics().isSetMax_value();
    return hasBounds
        ? (chunk.getStatistics().getMin_value().length
                + chunk.getStatistics().getMax_value().length)
            / 2
        : 0;
  }
}
