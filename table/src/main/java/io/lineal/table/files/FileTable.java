package io.lineal.table.files;

import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import io.lineal.core.plan.Expression;
import io.lineal.core.table.Catalog;
import io.lineal.core.table.FileFormat;
import io.lineal.core.table.InputFile;
import io.lineal.core.table.SchemaGuesses;
import io.lineal.core.table.TableScan;
import io.lineal.core.type.Field;
import io.lineal.format.FileSample;
import io.lineal.format.pruning.BoundsPruner;
import io.lineal.format.pruning.Literals;
import io.lineal.format.scan.ReadOptions;
import io.lineal.storage.Store;
import io.lineal.table.TableDefinition;
import io.lineal.table.files.FileLister.ListedFile;
import java.net.URI;
import java.net.URISyntaxException;
import java.time.ZoneId;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** A table of plain files, pinned by size and version. */
public final class FileTable implements Catalog.Table {
  private final String name;
  private final String location;
  private final FileFormat format;
  private final FileSample sample;
  private final List<Field> schema;
  private final List<InputFile> files;
  private SchemaGuesses guesses;

  /** Infers the schema of {@code listedFiles}, which must not be empty. */
  public FileTable(
      Store store,
      String name,
      TableDefinition definition,
      List<ListedFile> listedFiles,
      ZoneId timeZone) {
    this.name = name;
    this.location = String.join(",", definition.getUris());
    Map<String, String> options = new TreeMap<>(definition.options());
    HivePartitions partitions =
        new HivePartitions(listedFiles, parsePartitionMode(options.remove("partitions")), timeZone);
    List<InputFile> untypedFiles =
        listedFiles.stream().map(file -> pinFile(file, Map.of())).toList();
    this.format = FormatDetector.detectFormat(store, untypedFiles, options.remove("format"));
    this.sample = FileSample.read(store, format, options, untypedFiles, timeZone);
    List<Field> declaredSchema = new ReadOptions(options).selectDeclaredFields(sample.schema());
    this.schema = partitions.extendSchema(sample.schema(), declaredSchema);
    this.guesses = partitions.addGuesses(sample.guesses(), schema, declaredSchema);
    this.files =
        listedFiles.stream()
            .map(file -> pinFile(file, partitions.getValues(file, schema)))
            .toList();
  }

  @Override
  public List<Field> getSchema() {
    return schema;
  }

  @Override
  public long estimateRowCount() {
    return sample.rowCount();
  }

  @Override
  public Catalog.ColumnStatistics estimateStatistics(int column) {
    String columnName = schema.get(column).name();
    if (!files.getFirst().partitionValues().containsKey(columnName)) {
      return sample.statistics().get(column);
    }
    TreeSet<Expression.Literal> values = new TreeSet<>(Literals::compareValues);
    files.stream()
        .map(file -> file.partitionValues().get(columnName))
        .distinct()
        .filter(value -> value != null && value.value() != null)
        .forEach(values::add);
    return new Catalog.ColumnStatistics(
        sample.rowCount() * Long.BYTES,
        (long) values.size(),
        values.isEmpty() ? null : values.first(),
        values.isEmpty() ? null : values.last());
  }

  @Override
  public Function<InputFile, String> findFileNamer() {
    return FileTable::quoteUri;
  }

  /** Spark quotes the characters that a URI cannot contain. */
  private static String quoteUri(InputFile file) {
    String[] parts = file.uri().split("/", 4);
    try {
      return parts[0] + "//" + parts[2] + new URI(null, null, "/" + parts[3], null);
    } catch (URISyntaxException e) {
      throw new IllegalArgumentException("The path of " + file.uri() + " cannot be quoted", e);
    }
  }

  @Override
  public void confirmColumnName(int column) {
    if (sample.confirmsFirstRow(column)) {
      guesses = guesses.confirmLayout();
    }
  }

  @Override
  public SchemaGuesses getGuesses() {
    return guesses;
  }

  @Override
  public TableScan planScan(List<Integer> columns, @Nullable Expression pruningPredicate) {
    // The files of a directory share one map of values.
    var matchesByPartition = new IdentityHashMap<Map<String, Expression.Literal>, Boolean>();
    List<InputFile> matchingFiles =
        files.stream()
            .filter(
                file ->
                    matchesByPartition.computeIfAbsent(
                        file.partitionValues(),
                        values -> BoundsPruner.mayMatchPartition(pruningPredicate, schema, values)))
            .toList();
    sample.checkEmptyFiles(format, matchingFiles);
    return new TableScan(
        name,
        location,
        null,
        format,
        sample.options(),
        schema,
        Map.of(),
        matchingFiles,
        columns,
        pruningPredicate);
  }

  private static InputFile pinFile(
      ListedFile file, Map<String, Expression.Literal> partitionValues) {
    return new InputFile(
        file.object().uri(), file.object().size(), file.object().version(), partitionValues);
  }

  private static HivePartitions.Mode parsePartitionMode(@Nullable String option) {
    try {
      return option == null
          ? HivePartitions.Mode.INFER
          : HivePartitions.Mode.valueOf(option.toUpperCase(Locale.ROOT));
    } catch (IllegalArgumentException e) {
      throw new LinealException(
          ErrorCode.INVALID_ARGUMENT,
          "Table option partitions=%s is invalid; use infer, string or ignore".formatted(option),
          e);
    }
  }
}
