package io.lineal.format.avro;

import io.lineal.core.column.ColumnBuilder;
import io.lineal.core.column.StructColumnBuilder;
import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import io.lineal.core.table.Catalog;
import io.lineal.core.table.InputFile;
import io.lineal.core.task.Cancellation;
import io.lineal.core.type.DataType;
import io.lineal.core.type.Field;
import io.lineal.format.scan.PinnedFile;
import io.lineal.format.scan.ReadOptions;
import io.lineal.format.schema.FileSummary;
import io.lineal.format.schema.ParallelReads;
import io.lineal.format.schema.TableSample;
import io.lineal.format.schema.TypeWidening;
import io.lineal.storage.Store;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Merges the schemas of Avro files, and estimates their sizes from their first blocks. */
public final class AvroSampler {
  private static final long SAMPLE_BYTES_PER_FILE = 64 << 10;

  private AvroSampler() {}

  public static TableSample sampleFiles(Store store, List<InputFile> files, ReadOptions options) {
    List<Field> declared = options.findSchema();
    List<FileSummary> summaries =
        ParallelReads.readFiles(store, files, file -> summarizeFile(file, declared));
    return new TableSample(
        declared != null ? declared : mergeSchemas(summaries), Map.of(), summaries);
  }

  private static List<Field> mergeSchemas(List<FileSummary> summaries) {
    List<Field> schema = new ArrayList<>();
    for (FileSummary summary : summaries) {
      for (Field field : summary.fields()) {
        if (!TypeWidening.mergeField(schema, field)) {
          throw new LinealException(
              ErrorCode.CORRUPT_INPUT,
              "The column '%s' has the type %s in %s, which conflicts with its type in other files"
                  .formatted(field.name(), field.type(), summary.uri()));
        }
      }
    }
    return schema;
  }

  private static FileSummary summarizeFile(PinnedFile pinned, @Nullable List<Field> declared) {
    AvroFile file = new AvroFile(pinned);
    List<Field> fields =
        declared != null
            ? declared
            : AvroTypes.convertSchema(file.getSchema(), pinned.getUri()).children();
    ValueReader reader =
        new ValueReaders(pinned.getUri(), true, false)
            .createRecordReader(file.getSchema(), fields, null, "");
    StructColumnBuilder rows =
        (StructColumnBuilder) ColumnBuilder.create(DataType.createStruct(fields));
    long endOffset = file.getBlockOffset() + SAMPLE_BYTES_PER_FILE;
    while (file.readRecord(endOffset, reader, rows)) {
      Cancellation.checkCancelled();
    }
    return new FileSummary(
        pinned.getUri(),
        fields,
        file.getBlockOffset(),
        rows.getRowCount(),
        rows.build().fields().stream()
            .map(
                column -> new Catalog.ColumnStatistics(column.getRetainedBytes(), null, null, null))
            .toList());
  }
}
