package io.lineal.format.avro;

import io.lineal.core.column.ColumnBuilder;
import io.lineal.core.column.StructColumnBuilder;
import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import io.lineal.core.file.InputFile;
import io.lineal.core.table.Catalog;
import io.lineal.core.task.Cancellation;
import io.lineal.core.type.DataType;
import io.lineal.core.type.Field;
import io.lineal.format.scan.ParallelReads;
import io.lineal.format.scan.PinnedFile;
import io.lineal.format.scan.ReadOptions;
import io.lineal.format.schema.FileSummary;
import io.lineal.format.schema.TableSample;
import io.lineal.format.schema.TypeWidening;
import io.lineal.storage.Store;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.avro.Schema;
import org.jspecify.annotations.Nullable;

/** Merges the schemas of Avro files, and estimates their sizes from their first blocks. */
public final class AvroSampler {
  private static final long SAMPLE_BYTES_PER_FILE = 64 << 10;

  private record FileSchema(Schema record, FileSummary summary) {}

  private AvroSampler() {}

  public static TableSample sampleFiles(Store store, List<InputFile> files, ReadOptions options) {
    List<Field> declared = options.findSchema();
    List<FileSchema> samples =
        ParallelReads.readFiles(store, files, file -> summarizeFile(file, declared));
    UnionMembers unions = new UnionMembers(Map.of());
    IntegerUnits units = new IntegerUnits(Map.of());
    List<Field> schema = declared != null ? declared : mergeSchemas(samples, unions);
    // Compiling a reader records the units, and numbers the members of declared columns.
    samples.forEach(
        sample ->
            createReader(
                sample.summary().uri(), sample.record(), schema, declared != null, unions, units));
    Map<String, String> sampleOptions = new HashMap<>(unions.createOptions());
    sampleOptions.putAll(units.createOptions());
    return new TableSample(
        schema, sampleOptions, samples.stream().map(FileSchema::summary).toList());
  }

  private static List<Field> mergeSchemas(List<FileSchema> samples, UnionMembers unions) {
    List<Field> schema = new ArrayList<>();
    for (FileSchema sample : samples) {
      String uri = sample.summary().uri();
      Field field =
          TypeWidening.mergeFields(
              schema, new AvroTypes(uri, unions).convertSchema(sample.record(), "").children());
      if (field != null) {
        throw new LinealException(
            ErrorCode.CORRUPT_INPUT,
            "The column '%s' has the type %s in %s, which conflicts with its type in other files"
                .formatted(field.name(), field.type(), uri));
      }
    }
    return schema;
  }

  private static ValueReader createReader(
      String uri,
      Schema record,
      List<Field> fields,
      boolean isDeclared,
      UnionMembers unions,
      IntegerUnits units) {
    return new ValueReaders(uri, isDeclared, false, unions, units)
        .createRecordReader(record, fields, null, "");
  }

  private static FileSchema summarizeFile(PinnedFile pinned, @Nullable List<Field> declared) {
    AvroFile file = new AvroFile(pinned);
    UnionMembers unions = new UnionMembers(Map.of());
    List<Field> fields =
        declared != null
            ? declared
            : new AvroTypes(pinned.getUri(), unions).convertSchema(file.getSchema(), "").children();
    ValueReader reader =
        createReader(
            pinned.getUri(), file.getSchema(), fields, true, unions, new IntegerUnits(Map.of()));
    StructColumnBuilder rows =
        (StructColumnBuilder) ColumnBuilder.create(DataType.createStruct(fields));
    long endOffset = file.getBlockOffset() + SAMPLE_BYTES_PER_FILE;
    while (file.readRecord(endOffset, reader, rows)) {
      Cancellation.checkCancelled();
    }
    return new FileSchema(
        file.getSchema(),
        new FileSummary(
            pinned.getUri(),
            fields,
            file.getBlockOffset(),
            rows.getRowCount(),
            rows.build().fields().stream()
                .map(
                    column ->
                        new Catalog.ColumnStatistics(column.getRetainedBytes(), null, null, null))
                .toList()));
  }
}
