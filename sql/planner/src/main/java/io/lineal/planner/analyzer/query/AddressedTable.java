package io.lineal.planner.analyzer.query;

import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import io.lineal.core.expression.Expression;
import io.lineal.core.file.FileList;
import io.lineal.core.file.InputFile;
import io.lineal.core.table.Catalog;
import io.lineal.core.table.RowAddresses;
import io.lineal.core.table.TableScan;
import io.lineal.core.type.Field;
import io.lineal.planner.logical.Expressions;
import io.lineal.planner.logical.ExtendedTable;
import io.lineal.planner.logical.Lists;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** A table whose schema ends with the two columns of {@link RowAddresses}. */
public final class AddressedTable implements ExtendedTable {
  private final Catalog.Table table;
  private final Map<String, Integer> fileKeysByUri;
  private final @Nullable Expression filePredicate;
  private final boolean isChangeTarget;

  /** The files that the script removes without reading them. No scan has their rows. */
  private final Set<String> removedUris;

  /**
   * All branches of a table must share {@code fileKeysByUri}, because a commit resolves its removed
   * keys against each of the job's scans of that table.
   */
  public AddressedTable(Catalog.Table table, Map<String, Integer> fileKeysByUri) {
    this(table, fileKeysByUri, null, true, Set.of());
  }

  private AddressedTable(
      Catalog.Table table,
      Map<String, Integer> fileKeysByUri,
      @Nullable Expression filePredicate,
      boolean isChangeTarget,
      Set<String> removedUris) {
    this.removedUris = removedUris;
    this.isChangeTarget = isChangeTarget;
    this.table = table;
    this.fileKeysByUri = fileKeysByUri;
    this.filePredicate = filePredicate;
  }

  /** Returns all rows, with the same addresses, of the files that may match {@code predicate}. */
  AddressedTable selectFiles(Expression predicate) {
    return new AddressedTable(table, fileKeysByUri, predicate, false, removedUris);
  }

  /**
   * Returns the same rows and addresses for a query, to which snapshot isolation does not apply.
   */
  AddressedTable createQueryInput() {
    return new AddressedTable(table, fileKeysByUri, null, false, removedUris);
  }

  AddressedTable removeFiles(Set<String> uris) {
    Set<String> allUris = new HashSet<>(removedUris);
    allUris.addAll(uris);
    return new AddressedTable(table, fileKeysByUri, filePredicate, isChangeTarget, allUris);
  }

  /** Returns null if no file is removed. Each removed one must match {@code predicate}. */
  @Nullable ListingTable listRemovedFiles(Expression predicate) {
    if (removedUris.isEmpty()) {
      return null;
    }
    TableScan scan = planStoredScan(predicate);
    FileList files = scan.getFileList().filterFiles(file -> removedUris.contains(file.uri()));
    if (files.fileCount() != removedUris.size()) {
      throw new IllegalStateException(
          "Table %s lists %d of its %d removed files"
              .formatted(scan.tableName(), files.fileCount(), removedUris.size()));
    }
    return new ListingTable(
        scan.withSplits(files.mapFiles(this::addFileKey).withDeleteGroups(Map.of())));
  }

  @Override
  public Catalog.Table table() {
    return table;
  }

  @Override
  public List<Field> getSchema() {
    return Lists.concat(table.getSchema(), List.of(RowAddresses.FILE_KEY, RowAddresses.ADDRESS));
  }

  @Override
  public TableScan planScan(List<Integer> columns, @Nullable Expression pruningPredicate) {
    Expression rowPredicate = selectConjuncts(pruningPredicate, table);
    TableScan scan = planStoredScan(filePredicate == null ? rowPredicate : filePredicate);
    // filePredicate must not skip the row groups of a selected file.
    TableScan marked = filePredicate == null ? scan : scan.markAsCopy();
    FileList files = scan.getFileList().filterFiles(file -> !removedUris.contains(file.uri()));
    return (isChangeTarget ? marked.markAsChangeTarget() : marked)
        .withSchema(getSchema(), columns, rowPredicate)
        .withSplits(files.mapFiles(this::addFileKey));
  }

  private TableScan planStoredScan(@Nullable Expression predicate) {
    TableScan scan = table.planScan(List.of(), predicate);
    Set<Integer> fileKeys = new HashSet<>();
    scan.getFileList()
        .streamFiles()
        .forEach(
            file -> {
              if (!fileKeys.add(assignFileKey(file))) {
                throw RowAddresses.createDuplicateFileException(scan.tableName(), file.uri());
              }
            });
    return scan;
  }

  /** Returns the conjuncts of {@code predicate} that use only columns of {@code table}. */
  static @Nullable Expression selectConjuncts(@Nullable Expression predicate, Catalog.Table table) {
    return predicate == null
        ? null
        : Expressions.combineConjuncts(
            Lists.filter(
                Expressions.splitConjuncts(predicate),
                conjunct ->
                    Expressions.getColumns(conjunct).stream()
                        .allMatch(column -> column.index() < table.getSchema().size())));
  }

  private InputFile addFileKey(InputFile file) {
    return file.addPartitionValue(
        RowAddresses.FILE_KEY.name(), Expressions.createBigint(assignFileKey(file)));
  }

  private int assignFileKey(InputFile file) {
    int key = fileKeysByUri.computeIfAbsent(file.uri(), _ -> fileKeysByUri.size());
    if (key >= RowAddresses.MAX_FILE_COUNT) {
      throw new LinealException(
          ErrorCode.SQL_UNSUPPORTED,
          "DELETE, UPDATE and MERGE can read at most %d files; add a condition on the partition columns"
              .formatted(RowAddresses.MAX_FILE_COUNT));
    }
    return key;
  }
}
