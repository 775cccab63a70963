package io.lineal.core.table;

import io.lineal.core.expression.Expression;
import io.lineal.core.file.CsvLayout;
import io.lineal.core.file.FileFormat;
import io.lineal.core.file.FileList;
import io.lineal.core.file.InputFile;
import io.lineal.core.file.ScanDeletes;
import io.lineal.core.file.SplitSource;
import io.lineal.core.type.DataType;
import io.lineal.core.type.Field;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A pinned read of some columns of a table.
 *
 * @param snapshotId the Iceberg snapshot, or null for plain files
 * @param schema all columns of the table
 * @param fieldIds Iceberg field ids by dotted column path; empty if columns are matched by name
 * @param columns the indexes in {@code schema} to read
 * @param pruningPredicate over {@code schema}; the scan may skip rows for which it is not true
 * @param pairedColumns null unless the scan appends a column of {@link RowIds}; then the columns
 *     that an earlier scan read from the same rows
 * @param deletes null if no file has deletes
 * @param csvLayout null for other formats
 */
public record TableScan(
    String tableName,
    String location,
    @Nullable Long snapshotId,
    FileFormat format,
    Map<String, String> options,
    List<Field> schema,
    Map<String, Integer> fieldIds,
    SplitSource splits,
    List<Integer> columns,
    @Nullable Expression pruningPredicate,
    @Nullable List<Integer> pairedColumns,
    @Nullable ScanDeletes deletes,
    @Nullable CsvLayout csvLayout) {
  /** An Iceberg scan's option: the comma-separated ids of the fields that each file must have. */
  public static final String REQUIRED_FIELD_IDS = "required_field_ids";

  /** Likewise, the ids of the fields whose name in a file without ids is that of another field. */
  public static final String UNMAPPED_FIELD_IDS = "unmapped_field_ids";

  /** Precedes the id of a renamed field: the names that it may have in a file without ids. */
  public static final String MAPPED_NAMES_PREFIX = "mapped_names.";

  public static final String NAME_SEPARATOR = "\0";

  /** The option of an Iceberg scan that depends on another branch than main: its branches. */
  private static final String BRANCHES = "scanned_branch";

  /** A branch name can have any other character. */
  private static final String BRANCH_SEPARATOR = "\0";

  /** The option of a metadata table's scan: the table's directory. */
  private static final String TABLE_LOCATION = "table_location";

  /**
   * The options of an Iceberg scan that place it among the table's commits; see {@link
   * #withVersion}.
   */
  private static final String TABLE_UUID = "table_uuid";

  private static final String SEQUENCE_NUMBER = "sequence_number";
  private static final String METADATA_TRANSACTIONS = "metadata_transactions";

  /** An Iceberg scan's option, absent for a directory: the table's URL in its catalog service. */
  public static final String CATALOG_URL = "catalog_url";

  /** The option of a scan whose only file is part of it: that file in Base64. */
  public static final String INLINE_CONTENT = "inline_content";

  /** The option of a scan that only copies the remaining rows of files that other scans chose. */
  private static final String COPIES_FILES = "copies_files";

  /**
   * The option of a compaction's scan: the comma-separated byte offsets at which its tasks start.
   */
  private static final String TASK_STARTS = "task_starts";

  /** The option of a scan in which DELETE, UPDATE or MERGE finds the rows that it changes. */
  private static final String CHANGE_TARGET = "change_target";

  /** The option of a lookup that is asked only for rows that its first scan has not deleted. */
  private static final String SKIPS_DELETES = "skips_deletes";

  /** The option of a scan that emits one row of partition values per file. */
  private static final String LISTS_FILES = "lists_files";

  private static final String IS_RARE = "is_rare";

  /** A scan's option: the comma-separated indexes of the columns that all its readers use. */
  private static final String COMMON_COLUMNS = "common_columns";

  /** Creates a scan without row ids and deletes. */
  public TableScan(
      String tableName,
      String location,
      @Nullable Long snapshotId,
      FileFormat format,
      Map<String, String> options,
      List<Field> schema,
      Map<String, Integer> fieldIds,
      List<InputFile> files,
      List<Integer> columns,
      @Nullable Expression pruningPredicate) {
    this(
        tableName,
        location,
        snapshotId,
        format,
        options,
        schema,
        fieldIds,
        FileList.encodeFiles(files),
        columns,
        pruningPredicate,
        null,
        null,
        null);
  }

  /** Returns the files of a scan that is being planned, and so has no {@code SplitManifest} yet. */
  public FileList getFileList() {
    if (splits instanceof FileList files) {
      return files;
    }
    throw new IllegalStateException("The files of table " + tableName + " are in " + splits);
  }

  public TableScan withCsvLayout(@Nullable CsvLayout newLayout) {
    return new TableScan(
        tableName,
        location,
        snapshotId,
        format,
        options,
        schema,
        fieldIds,
        splits,
        columns,
        pruningPredicate,
        pairedColumns,
        deletes,
        newLayout);
  }

  public TableScan withSplits(SplitSource newSplits) {
    return copyScan(schema, fieldIds, newSplits, columns, pruningPredicate, pairedColumns, deletes);
  }

  /** Returns a small scan that still describes the read. A metadata table's rows are an option. */
  public TableScan removeFiles() {
    Map<String, String> newOptions = new TreeMap<>(options);
    newOptions.remove(INLINE_CONTENT);
    return withSplits(FileList.encodeFiles(List.of())).withDeletes(null).withOptions(newOptions);
  }

  public TableScan mapFiles(UnaryOperator<InputFile> mapper) {
    return withSplits(getFileList().mapFiles(mapper));
  }

  public TableScan withRowIds(List<Integer> newColumns, List<Integer> newPairedColumns) {
    return copyScan(
        schema, fieldIds, splits, newColumns, pruningPredicate, newPairedColumns, deletes);
  }

  public TableScan withDeletes(@Nullable ScanDeletes newDeletes) {
    return copyScan(schema, fieldIds, splits, columns, pruningPredicate, pairedColumns, newDeletes);
  }

  /** Returns the scan of {@code newColumns} from the schema followed by the hidden columns. */
  public TableScan exposeHiddenColumns(List<Integer> newColumns) {
    ScanDeletes hidden = Objects.requireNonNull(deletes);
    Map<String, Integer> allFieldIds = new HashMap<>(fieldIds);
    allFieldIds.putAll(hidden.hiddenFieldIds());
    List<Field> allFields =
        Stream.concat(schema.stream(), hidden.hiddenColumns().stream()).toList();
    return copyScan(
        allFields, allFieldIds, splits, newColumns, pruningPredicate, pairedColumns, deletes);
  }

  public TableScan withSchema(
      List<Field> newSchema, List<Integer> newColumns, @Nullable Expression newPredicate) {
    return copyScan(newSchema, fieldIds, splits, newColumns, newPredicate, pairedColumns, deletes);
  }

  /** Returns a scan of {@code newColumns} without row ids. */
  public TableScan withColumns(List<Integer> newColumns) {
    return copyScan(schema, fieldIds, splits, newColumns, pruningPredicate, null, deletes);
  }

  /** Keeps the files, and with them the division into tasks and the row ids. */
  public TableScan addPruningPredicate(Expression predicate) {
    return withSchema(
        schema,
        columns,
        pruningPredicate == null
            ? predicate
            : new Expression.Call(
                "and", List.of(pruningPredicate, predicate), DataType.BOOLEAN, null));
  }

  private TableScan copyScan(
      List<Field> newSchema,
      Map<String, Integer> newFieldIds,
      SplitSource newSplits,
      List<Integer> newColumns,
      @Nullable Expression newPredicate,
      @Nullable List<Integer> newPairedColumns,
      @Nullable ScanDeletes newDeletes) {
    return new TableScan(
        tableName,
        location,
        snapshotId,
        format,
        options,
        newSchema,
        newFieldIds,
        newSplits,
        newColumns,
        newPredicate,
        newPairedColumns,
        newDeletes,
        csvLayout);
  }

  /** Returns whether the field at a dotted path is NOT NULL in an Iceberg table. */
  public boolean isRequired(String path) {
    return isListed(REQUIRED_FIELD_IDS, path);
  }

  public boolean isUnmapped(String path) {
    return isListed(UNMAPPED_FIELD_IDS, path);
  }

  /**
   * Returns the names that the field {@code name} at {@code path} may have in a file without ids.
   */
  public List<String> listMappedNames(String path, String name) {
    String text = options.get(MAPPED_NAMES_PREFIX + fieldIds.get(path));
    return text == null ? List.of(name) : List.of(text.split(NAME_SEPARATOR, -1));
  }

  private boolean isListed(String option, String path) {
    return fieldIds.containsKey(path)
        && List.of(options.getOrDefault(option, "").split(",", -1))
            .contains(String.valueOf(fieldIds.get(path)));
  }

  /** Returns a scan that also emits the deleted rows, and so reads no delete file. */
  public TableScan skipDeletes() {
    return deletes == null ? this : addOption(SKIPS_DELETES, "true");
  }

  /**
   * Returns a scan that most tasks do not open, and whose files are therefore not fetched ahead.
   */
  public TableScan markAsRare() {
    return addOption(IS_RARE, "true");
  }

  public boolean isRare() {
    return options.containsKey(IS_RARE);
  }

  public boolean appliesDeletes() {
    return deletes != null && !options.containsKey(SKIPS_DELETES);
  }

  /** Sets {@link TableRead#branches}, which is empty for a snapshot chosen by id, time or tag. */
  public TableScan withBranches(List<String> branches) {
    return branches.equals(List.of(BranchWrite.MAIN.name()))
        ? this
        : addOption(BRANCHES, String.join(BRANCH_SEPARATOR, branches));
  }

  /**
   * @param metadataTransactions the ids of the table's last transactions that have added no
   *     snapshot; null if Lineal has never committed to the table
   */
  public TableScan withVersion(
      @Nullable String uuid, long sequenceNumber, @Nullable List<String> metadataTransactions) {
    Map<String, String> newOptions = new TreeMap<>(options);
    newOptions.put(SEQUENCE_NUMBER, Long.toString(sequenceNumber));
    if (uuid != null) {
      newOptions.put(TABLE_UUID, uuid);
    }
    if (metadataTransactions != null) {
      newOptions.put(METADATA_TRANSACTIONS, String.join(",", metadataTransactions));
    }
    return withOptions(newOptions);
  }

  public @Nullable String findTableUuid() {
    return options.get(TABLE_UUID);
  }

  /** Returns null for most scans of releases up to 0.4.1. */
  public @Nullable Long findSequenceNumber() {
    String text = options.get(SEQUENCE_NUMBER);
    return text == null ? null : Long.valueOf(text);
  }

  public @Nullable List<String> findMetadataTransactions() {
    String text = options.get(METADATA_TRANSACTIONS);
    return text == null ? null : text.isEmpty() ? List.of() : List.of(text.split(",", -1));
  }

  /**
   * Returns a scan without files for each Iceberg table whose commits can change this scan's rows.
   * For plain files those are the staging tables of the exports to their directories.
   */
  public Stream<TableScan> streamReads() {
    if (hasRead()) {
      return Stream.of(removeFiles());
    }
    TableScan plain = removeFiles().withOptions(Map.of());
    return options.entrySet().stream()
        .flatMap(
            option -> {
              String key = option.getKey();
              // The epoch of the directory stands for its partitions, so they get no announcement.
              boolean isPartition = key.startsWith(ExportScanOptions.PARTITION_PREFIX);
              if (!(isPartition || key.startsWith(ExportScanOptions.NUMBER_PREFIX))
                  || option.getValue().equals(ExportScanOptions.PRUNED)) {
                return Stream.empty();
              }
              String prefix =
                  isPartition
                      ? ExportScanOptions.PARTITION_PREFIX
                      : ExportScanOptions.NUMBER_PREFIX;
              long number = Long.parseLong(option.getValue());
              return Stream.of(
                  plain.describeExportRead(
                      key.substring(prefix.length()), number, !isPartition && number > 0));
            });
  }

  /** Returns a scan that each export after number {@code publishedNumber} changes. */
  public TableScan describeExportRead(
      String stagingUri, long publishedNumber, boolean isAnnounced) {
    return withOptions(Map.of())
        .markAsMetadata(new TableRead(stagingUri, null, TableRead.ALL_BRANCHES, true))
        .withVersion(null, publishedNumber, isAnnounced ? List.of() : null);
  }

  /** Returns this scan without its {@link ExportScanOptions}, which do not affect its rows. */
  public TableScan removeExportOptions() {
    Map<String, String> newOptions = new TreeMap<>(options);
    newOptions.keySet().removeIf(key -> key.startsWith(ExportScanOptions.COMMON_PREFIX));
    return withOptions(newOptions);
  }

  public TableScan markAsMetadata(TableRead read) {
    TableScan scan = withBranches(read.branches()).addOption(TABLE_LOCATION, read.location());
    return read.catalogUrl() == null ? scan : scan.addOption(CATALOG_URL, read.catalogUrl());
  }

  /** Unlike {@code location}, this has no suffix for a metadata table. */
  public String getTableLocation() {
    return options.getOrDefault(TABLE_LOCATION, location);
  }

  /** Returns whether a commit to an Iceberg table can change the job's result through this scan. */
  private boolean hasRead() {
    return options.containsKey(TABLE_LOCATION)
        || (!fieldIds.isEmpty() && !isCopy() && !"".equals(options.get(BRANCHES)));
  }

  /** Requires a scan of {@link #streamReads}. */
  public TableRead getRead() {
    String branches = options.getOrDefault(BRANCHES, BranchWrite.MAIN.name());
    return new TableRead(
        getTableLocation(),
        options.get(CATALOG_URL),
        branches.isEmpty() ? TableRead.ALL_BRANCHES : List.of(branches.split(BRANCH_SEPARATOR, -1)),
        options.containsKey(TABLE_LOCATION));
  }

  /** Returns whether the commit to {@code target} can change what this scan reads. */
  public boolean isChangedBy(TableTarget target) {
    return hasRead() && getRead().isChangedBy(target);
  }

  public TableScan markAsChangeTarget() {
    return addOption(CHANGE_TARGET, "true");
  }

  public boolean isChangeTarget() {
    return options.containsKey(CHANGE_TARGET);
  }

  public TableScan markAsCopy() {
    return addOption(COPIES_FILES, "true");
  }

  /**
   * Returns a scan whose tasks start at {@code offsets}, if it has that many, so that each fills a
   * file.
   */
  public TableScan markAsCompaction(List<Long> offsets) {
    return markAsCopy()
        .addOption(
            TASK_STARTS, offsets.stream().map(String::valueOf).collect(Collectors.joining(",")));
  }

  /** Returns a scan that opens no file, and emits a row of partition values in its place. */
  public TableScan markAsListing() {
    return markAsCopy().addOption(LISTS_FILES, "true");
  }

  public boolean isListing() {
    return options.containsKey(LISTS_FILES);
  }

  public boolean isCompaction() {
    return options.containsKey(TASK_STARTS);
  }

  /** Returns no offsets unless this is the scan of a compaction. */
  public long[] listTaskStarts() {
    return Stream.ofNullable(options.get(TASK_STARTS))
        .flatMap(text -> Stream.of(text.split(",", -1)))
        .mapToLong(Long::parseLong)
        .toArray();
  }

  private TableScan addOption(String key, String value) {
    Map<String, String> newOptions = new TreeMap<>(options);
    newOptions.put(key, value);
    return withOptions(newOptions);
  }

  private TableScan withOptions(Map<String, String> newOptions) {
    return new TableScan(
        tableName,
        location,
        snapshotId,
        format,
        newOptions,
        schema,
        fieldIds,
        splits,
        columns,
        pruningPredicate,
        pairedColumns,
        deletes,
        csvLayout);
  }

  /** Returns whether the job's result depends on no file that only this scan lists. */
  public boolean isCopy() {
    return options.containsKey(COPIES_FILES);
  }

  public boolean hasRowIds() {
    return pairedColumns != null;
  }

  /** Returns true only for a scan that finds rows by the ids that an earlier scan gave them. */
  public boolean isLookup() {
    return pairedColumns != null && !pairedColumns.isEmpty();
  }

  /** Returns a scan for which {@link #coversSchema} counts only {@code commonColumns}. */
  public TableScan withCommonColumns(List<Integer> commonColumns) {
    return addOption(
        COMMON_COLUMNS,
        commonColumns.stream().map(String::valueOf).collect(Collectors.joining(",")));
  }

  /** Returns whether this scan and its pair together read every column but the omitted ones. */
  public boolean coversSchema(Predicate<Field> isOmitted) {
    Set<Integer> readColumns = new HashSet<>(columns);
    readColumns.addAll(Objects.requireNonNullElse(pairedColumns, List.of()));
    String commonColumns = options.get(COMMON_COLUMNS);
    if (commonColumns != null) {
      Set<String> indexes = Set.copyOf(List.of(commonColumns.split(",", -1)));
      readColumns.removeIf(column -> !indexes.contains(column.toString()));
    }
    return IntStream.range(0, schema.size())
        .allMatch(
            i ->
                readColumns.contains(i)
                    || isOmitted.test(schema.get(i))
                    || schema.get(i).equals(InputFile.NAME_COLUMN)
                    || schema.get(i).equals(InputFile.POSITION_COLUMN)
                    || schema.get(i).equals(InputFile.ROW_KEY_COLUMN));
  }
}
