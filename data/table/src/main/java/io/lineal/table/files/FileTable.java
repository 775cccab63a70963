package io.lineal.table.files;

import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import io.lineal.core.expression.Expression;
import io.lineal.core.file.CsvLayout;
import io.lineal.core.file.FileFormat;
import io.lineal.core.file.FileList;
import io.lineal.core.file.InputFile;
import io.lineal.core.file.SchemaGuesses;
import io.lineal.core.table.Catalog;
import io.lineal.core.table.TableScan;
import io.lineal.core.type.Field;
import io.lineal.format.FileFormats;
import io.lineal.format.FileSample;
import io.lineal.format.pruning.BoundsPruner;
import io.lineal.format.pruning.LiteralOrder;
import io.lineal.format.scan.FormatProvider.Capability;
import io.lineal.format.scan.ReadOptions;
import io.lineal.storage.Store;
import io.lineal.table.files.FileLister.ListedFile;
import io.lineal.table.location.ExportVersions;
import io.lineal.table.location.TableDefinition;
import java.net.URI;
import java.net.URISyntaxException;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A table of plain files, pinned by size and version. */
public final class FileTable implements Catalog.Table {
  /** More files than this add nothing to a sample of evenly spaced ones. */
  private static final int MAX_CANDIDATE_COUNT = 1 << 16;

  private static final int MIN_SAMPLED_LEAF_COUNT = 64;

  private final String name;
  private final List<String> patterns;
  private final FileFormat format;
  private final ReadableSample readable;
  private final FileSample sample;
  private final List<Field> schema;
  private final TableListing listing;
  private final FormatDetector detector;
  private final HivePartitions partitions;

  /** The table's estimated size, as a multiple of what {@code sample} describes. */
  private final double scale;

  /** The planner compares several plans, and different predicates often select the same files. */
  private final Map<List<DirectoryFiles>, FileList> filesBySelection = new HashMap<>();

  private final Map<Integer, Catalog.ColumnStatistics> statisticsByColumn = new HashMap<>();
  private @Nullable ScannedExports exports;
  private SchemaGuesses guesses;
  private Map<String, String> scanOptions;

  /**
   * Samples the files of {@code listing}, unless {@code knownSample} is an earlier table's sample
   * of them.
   */
  public FileTable(
      Store store,
      String name,
      TableDefinition definition,
      TableListing listing,
      ZoneId timeZone,
      @Nullable ReadableSample knownSample) {
    this.name = name;
    this.patterns = definition.getUris();
    Map<String, String> options = new TreeMap<>(definition.options());
    this.listing = listing;
    HivePartitions.Mode mode = parsePartitionMode(options.remove("partitions"));
    this.detector = new FormatDetector(options.remove("format"));
    ReadOptions parsed = new ReadOptions(options);
    if (parsed.followsSpark()) {
      options.remove(SparkListing.BASE_PATH_OPTION);
    }
    ZoneId partitionZone =
        parsed.followsSpark() && options.containsKey("time_zone") ? parsed.getTimeZone() : timeZone;
    int sampleCount = parsed.getSampleFileCount(0);
    TableListing.Sample sampled = listing.loadSample(Math.max(sampleCount, MIN_SAMPLED_LEAF_COUNT));
    HivePartitions sampledPartitions =
        new HivePartitions(TableListing.describeGroups(sampled.groups()), mode, partitionZone);
    List<InputFile> candidates =
        selectCandidates(sampled.groups(), Math.max(sampleCount, MAX_CANDIDATE_COUNT));
    FileFormat detected = detector.detectFormat(store, candidates.getFirst());
    this.readable =
        knownSample != null
            ? knownSample
            : ReadableSample.readSample(
                store,
                candidates,
                sampleCount,
                files ->
                    FileSample.read(
                        store, detected, options, files, timeZone, sampledPartitions.getNames()));
    long sampledBytes =
        sampled.groups().stream().mapToLong(group -> group.files().byteCount()).sum();
    this.format = detected;
    this.scanOptions = new TreeMap<>(readable.sample().options());
    // The session's zone may have changed since an earlier sample.
    scanOptions.put("time_zone", options.getOrDefault("time_zone", timeZone.getId()));
    this.sample = readable.sample();
    this.scale = sampled.scale() * sampledBytes / Math.max(readable.byteCount(), 1);
    List<Field> declaredSchema =
        Objects.requireNonNullElse(
            parsed.findDeclaredSchema(), parsed.selectDeclaredFields(sample.schema()));
    this.partitions =
        listing.isComplete()
            ? sampledPartitions
            : inferPartitions(
                sampledPartitions,
                () -> new HivePartitions(listing.describeDirectories(), mode, partitionZone),
                declaredSchema);
    this.schema = partitions.extendSchema(sample.schema(), declaredSchema);
    SchemaGuesses storedGuesses =
        listing.isComplete() && readable.byteCount() == sampledBytes
            ? sample.guesses()
            : sample.guesses().removeMasks();
    this.guesses = partitions.addGuesses(storedGuesses, schema, declaredSchema);
    listing.describeDirectories().forEach(directory -> partitions.getValues(directory, schema));
  }

  /** Checks the names of all files, and returns evenly spaced ones that include the last. */
  private List<InputFile> selectCandidates(List<DirectoryFiles> groups, int minCount) {
    int remainingCount = groups.stream().mapToInt(group -> group.files().fileCount()).sum();
    int step = Math.max(1, remainingCount / minCount);
    List<InputFile> candidates = new ArrayList<>();
    for (DirectoryFiles group : groups) {
      for (InputFile file : group.files().decodeFiles()) {
        detector.addName(file.uri());
        if (--remainingCount % step == 0 || candidates.isEmpty()) {
          candidates.add(file);
        }
      }
    }
    return candidates;
  }

  /**
   * Only directories with a data file decide the partition types, and an unlisted one may have
   * none. That cannot matter if all directories give the same types as the sampled ones. Otherwise
   * all are listed.
   */
  private HivePartitions inferPartitions(
      HivePartitions sampled, Supplier<HivePartitions> allDirectories, List<Field> declaredSchema) {
    List<Field> sampledSchema = sampled.extendSchema(sample.schema(), declaredSchema);
    try {
      HivePartitions all = allDirectories.get();
      if (all.extendSchema(sample.schema(), declaredSchema).equals(sampledSchema)
          && all.addGuesses(sample.guesses(), sampledSchema, declaredSchema)
              .equals(sampled.addGuesses(sample.guesses(), sampledSchema, declaredSchema))) {
        listing.describeDirectories().forEach(directory -> all.getValues(directory, sampledSchema));
        return all;
      }
    } catch (LinealException _) {
      // An invalid name is refused later, unless its directory has no data file.
    }
    listing.loadAllFiles();
    return allDirectories.get();
  }

  public ReadableSample getSample() {
    return readable;
  }

  /** Gives every scan the options that name the exports which it reads. */
  public void pinExports(ExportVersions versions) {
    exports = new ScannedExports(versions, listing);
  }

  /** Makes every scan fail on a column outside the sample, unless an option says otherwise. */
  public void requireAllColumns() {
    scanOptions = new TreeMap<>(scanOptions);
    scanOptions.putIfAbsent("check_columns", "true");
  }

  @Override
  public List<Field> getSchema() {
    return schema;
  }

  @Override
  public List<String> listLocations() {
    return patterns;
  }

  @Override
  public long estimateRowCount() {
    return Math.round(scale * sample.rowCount());
  }

  @Override
  public Catalog.ColumnStatistics estimateStatistics(int column) {
    return statisticsByColumn.computeIfAbsent(column, this::computeStatistics);
  }

  private Catalog.ColumnStatistics computeStatistics(int column) {
    String columnName = schema.get(column).name();
    List<ListedFile> directories = listing.describeDirectories();
    if (!partitions.getValues(directories.getFirst(), schema).containsKey(columnName)) {
      Catalog.ColumnStatistics sampled = sample.statistics().get(column);
      return new Catalog.ColumnStatistics(
          Math.round(scale * sampled.uncompressedBytes()),
          sampled.distinctCount(),
          sampled.minimum(),
          sampled.maximum());
    }
    TreeSet<Expression.Literal> values = new TreeSet<>(LiteralOrder::compareValues);
    directories.stream()
        .map(directory -> partitions.getValues(directory, schema).get(columnName))
        .distinct()
        .filter(value -> value != null && value.value() != null)
        .forEach(values::add);
    return new Catalog.ColumnStatistics(
        estimateRowCount() * Long.BYTES,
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

  /** Spark also takes the columns of other formats from a sample, and ignores the rest. */
  @Override
  public void omitColumn(int column) {
    if (FileFormats.hasCapability(format, Capability.COLUMNS_PER_ROW)
        || !new ReadOptions(scanOptions).followsSpark()) {
      scanOptions = new TreeMap<>(scanOptions);
      scanOptions.put(ReadOptions.OMITTED_PREFIX + schema.get(column).name(), "true");
    }
  }

  @Override
  public void assumeAbsent(String columnName) {
    ReadOptions options = new ReadOptions(scanOptions);
    if (FileFormats.hasCapability(format, Capability.COLUMNS_PER_ROW)
        && !options.hasDeclaredSchema()
        && options.getFlag("check_columns", true)) {
      scanOptions = new TreeMap<>(scanOptions);
      scanOptions.put(ReadOptions.ABSENT_PREFIX + columnName.toLowerCase(Locale.ROOT), "true");
    }
  }

  @Override
  public SchemaGuesses getGuesses() {
    return guesses;
  }

  @Override
  public TableScan planScan(List<Integer> columns, @Nullable Expression pruningPredicate) {
    Predicate<Map<String, Expression.Literal>> filter =
        values -> BoundsPruner.mayMatchPartition(pruningPredicate, schema, values);
    List<DirectoryFiles> selection = listing.loadFiles(path -> filter.test(getValues(path)));
    FileList files = filesBySelection.computeIfAbsent(selection, this::pinFiles);
    Map<String, String> options = new TreeMap<>(scanOptions);
    if (exports != null) {
      options.putAll(
          exports.createScanOptions(selection, partitions.getNames(), this::getValues, filter));
    }
    return new TableScan(
        name,
        String.join(",", patterns),
        null,
        format,
        options,
        schema,
        Map.of(),
        files,
        columns,
        pruningPredicate,
        null,
        null,
        sample.csvLayout());
  }

  /** Spark drops the rows below a CSV header of another width only if a scan reads all columns. */
  @Override
  public boolean dependsOnReadColumns() {
    CsvLayout layout = sample.csvLayout();
    return layout != null
        && layout.hasHeader()
        && new ReadOptions(scanOptions).followsSpark()
        && "DROPMALFORMED".equalsIgnoreCase(scanOptions.get("mode"));
  }

  private FileList pinFiles(List<DirectoryFiles> groups) {
    FileList.Builder builder = new FileList.Builder();
    for (DirectoryFiles group : groups) {
      List<InputFile> files = group.files().decodeFiles();
      sample.checkEmptyFiles(format, files);
      // A leaf may have subdirectories, which were unknown until now.
      partitions.addFile(
          DirectoryFiles.describeEntry(files.getFirst().uri(), group.relativePath()));
      Map<String, Expression.Literal> values = getValues(group.relativePath());
      for (InputFile file : files) {
        detector.addName(file.uri());
        builder.addFile(new InputFile(file.uri(), file.size(), file.version(), values));
      }
    }
    detector.checkNames();
    return builder.buildList();
  }

  private Map<String, Expression.Literal> getValues(String directoryPath) {
    return partitions.getValues(DirectoryFiles.describeEntry(directoryPath, directoryPath), schema);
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
