package io.lineal.table.conflict;

import com.google.common.base.Suppliers;
import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import io.lineal.core.file.DeleteFile;
import io.lineal.core.file.FileDeletes;
import io.lineal.core.file.FileList;
import io.lineal.core.file.InputFile;
import io.lineal.core.plan.Expression;
import io.lineal.core.table.DefinitionChange;
import io.lineal.core.table.TableBase;
import io.lineal.core.table.TableCommit;
import io.lineal.core.table.TableScan;
import io.lineal.core.table.TableTarget;
import io.lineal.storage.Store;
import io.lineal.table.catalog.CatalogRegistry;
import io.lineal.table.catalog.CatalogTable;
import io.lineal.table.iceberg.IcebergErrors;
import io.lineal.table.iceberg.Manifests;
import io.lineal.table.iceberg.TableChanges;
import io.lineal.table.location.TableLocations;
import io.lineal.table.scan.IcebergTable;
import io.lineal.table.scan.PinnedSnapshot;
import io.lineal.table.write.CommitRequest;
import io.lineal.table.write.SnapshotWriter;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.iceberg.ManifestContent;
import org.apache.iceberg.ManifestFile;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableProperties;
import org.apache.iceberg.types.Types;
import org.jspecify.annotations.Nullable;

/**
 * Plans each of a job's scans of its target on the snapshot that it read and on the current one. If
 * both give the same files and deletes, the job would compute the same rows now. See
 * journal/read-validation.md.
 */
public final class ReadValidator {
  private static final List<String> ISOLATION_PROPERTIES =
      List.of(
          TableProperties.DELETE_ISOLATION_LEVEL,
          TableProperties.UPDATE_ISOLATION_LEVEL,
          TableProperties.MERGE_ISOLATION_LEVEL);

  /**
   * A data file with its own deletes. {@code sequenceNumber} is null if no delete applies to it.
   */
  private record FileState(
      String uri, @Nullable Long sequenceNumber, Set<DeleteFile> positionFiles) {
    static FileState describeFile(InputFile file) {
      FileDeletes deletes = file.deletes();
      return deletes == null
          ? new FileState(file.uri(), null, Set.of())
          : new FileState(
              file.uri(), deletes.sequenceNumber(), Set.copyOf(deletes.positionFiles()));
    }
  }

  /** The entries of a manifest inherit its sequence number. */
  private record ManifestKey(String path, long sequenceNumber) {
    ManifestKey(ManifestFile manifest) {
      this(manifest.path(), manifest.sequenceNumber());
    }
  }

  private final Store store;
  private final TableMetadata table;
  private final @Nullable Snapshot readSnapshot;
  private final @Nullable Snapshot latestSnapshot;

  private ReadValidator(
      Store store,
      TableMetadata table,
      @Nullable Snapshot readSnapshot,
      @Nullable Snapshot latestSnapshot) {
    this.store = store;
    this.table = table;
    this.readSnapshot = readSnapshot;
    this.latestSnapshot = latestSnapshot;
  }

  /** Returns false also if the job depends on more of the table than its scans show. */
  static boolean areReadsUnchanged(Store store, TableMetadata table, CommitRequest request) {
    TableTarget target = request.target();
    TableBase base = target.base();
    Long readId = target.baseSnapshotId();
    Snapshot readSnapshot = readId == null ? null : table.snapshot(readId);
    if (base == null
        || base.readsHistory()
        || base.schemaId() != table.currentSchemaId()
        || target.mode().definesTable()
        || target.change() != null
        || request.earlierCommits().stream().anyMatch(commit -> commit.isTo(target))
        || (readId != null && readSnapshot == null)) {
      return false;
    }
    List<TableScan> scans =
        request.inputs().stream()
            .filter(
                scan ->
                    TableLocations.isSameDirectory(scan.location(), table.location())
                        || TableLocations.isSameDirectory(scan.location(), target.location()))
            .toList();
    ReadValidator validator =
        new ReadValidator(
            store, table, readSnapshot, TableChanges.findLatestSnapshot(table, target));
    return !scans.isEmpty()
        && scans.stream()
            .allMatch(
                scan ->
                    !scan.fieldIds().isEmpty()
                        && Objects.equals(scan.snapshotId(), readId)
                        && (scan.isCopy() || validator.hasSameFiles(scan)));
  }

  /**
   * Throws COMMIT_CONFLICT if {@code scans} have missed one of the {@code commits} of another job,
   * which has itself missed the writes to {@code targets}.
   */
  public static void checkInput(
      Store store,
      List<TableTarget> targets,
      List<TableScan> scans,
      String writerJobId,
      TableTarget input,
      List<TableCommit> commits) {
    if (hasMissedCommit(store, scans, input, commits)) {
      throw createSkewConflict(targets, writerJobId, input);
    }
  }

  static LinealException createSkewConflict(
      List<TableTarget> targets, String writerJobId, TableTarget input) {
    return createSkewConflict(targets, writerJobId, "table " + input.name());
  }

  /** {@code targets} is empty for a job that changes only views. */
  public static LinealException createSkewConflict(
      List<TableTarget> targets, String writerJobId, String inputDescription) {
    return new LinealException(
        ErrorCode.COMMIT_CONFLICT,
        "Cannot commit to %s: job %s has changed %s since this job read it, and its result depends on their earlier rows"
            .formatted(
                targets.isEmpty()
                    ? "the views"
                    : "the tables " + targets.stream().map(TableTarget::name).toList(),
                writerJobId,
                inputDescription));
  }

  static boolean hasMissedCommit(
      Store store, List<TableScan> scans, TableTarget input, List<TableCommit> commits) {
    return commits.stream()
        .anyMatch(commit -> commit.isTo(input) && hasMissedCommit(store, input, commit, scans));
  }

  /**
   * Returns whether one of {@code scans} would have read other files after another job's {@code
   * commit} to {@code input}, unless that table has snapshot isolation.
   */
  private static boolean hasMissedCommit(
      Store store, TableTarget input, TableCommit commit, List<TableScan> scans) {
    List<TableScan> changedScans = scans.stream().filter(scan -> scan.isChangedBy(input)).toList();
    TableMetadata table = CatalogRegistry.openTable(store, input).loadMetadata();
    if (table != null && hasSnapshotIsolation(table)) {
      return false;
    }
    return changedScans.stream()
        .anyMatch(
            scan ->
                table == null
                    || scan.getRead().isRenamedBy(input)
                    || (Objects.equals(table.uuid(), commit.tableUuid())
                        ? precedesCommit(store, table, input, commit, scan)
                        : !hasReadTable(scan, table)));
  }

  /** Returns whether {@code scan} is known to have read no earlier table with the same name. */
  private static boolean hasReadTable(TableScan scan, TableMetadata table) {
    return scan.snapshotId() == null
        ? String.valueOf(table.uuid()).equals(scan.options().get(TableScan.TABLE_UUID))
        : table.snapshot(scan.snapshotId()) != null;
  }

  /** Returns -1 if {@code table} does not have the version that {@code scan} has read. */
  static long findSequenceNumber(TableScan scan, TableMetadata table) {
    if (!hasReadTable(scan, table)) {
      return -1;
    }
    return scan.snapshotId() == null
        ? Long.parseLong(Objects.requireNonNull(scan.options().get(TableScan.SEQUENCE_NUMBER)))
        : table.snapshot(scan.snapshotId()).sequenceNumber();
  }

  private static boolean precedesCommit(
      Store store, TableMetadata table, TableTarget input, TableCommit commit, TableScan scan) {
    // A rollback takes no sequence number, so it has that of the snapshot which it replaces.
    long firstLaterNumber = commit.sequenceNumber() + (commit.addsSnapshot() ? 0 : 1);
    if (findSequenceNumber(scan, table) >= firstLaterNumber) {
      return false;
    }
    Snapshot read = scan.snapshotId() == null ? null : table.snapshot(scan.snapshotId());
    return !isComparable(scan, input)
        || scan.getRead().branches().stream()
            .flatMap(branch -> Stream.ofNullable(commit.getChangedRefs().get(branch)))
            .anyMatch(
                writtenId -> {
                  Snapshot written = table.snapshot(writtenId);
                  // An expired snapshot can no longer be compared.
                  return written == null
                      || (read == null && scan.snapshotId() != null)
                      || !new ReadValidator(store, table, read, written).hasSameFiles(scan);
                });
  }

  /** Returns whether equal files show that the commit to {@code target} leaves the result alone. */
  private static boolean isComparable(TableScan scan, TableTarget target) {
    DefinitionChange change = target.change();
    return !scan.getRead().readsMetadata()
        && !scan.getRead().isRenamedBy(target)
        && !target.mode().definesTable()
        && (change == null || !change.changesAllRows());
  }

  /**
   * Stages {@code request} without committing it, and returns whether a scan of its table would
   * read other files afterwards. The job's cleanup deletes the staged files, as after a lost race.
   */
  public static Predicate<TableScan> previewCommit(Store store, CommitRequest request) {
    TableTarget target = request.target();
    CatalogTable catalog = CatalogRegistry.openTable(store, target);
    TableMetadata base = catalog.loadMetadata();
    if (base == null) {
      return _ -> true;
    }
    Supplier<Optional<TableMetadata>> staged =
        Suppliers.memoize(() -> tryStageCommit(store, catalog, base, request));
    // Each run of a frequent job has another snapshot, but usually the same filter.
    Map<List<?>, Boolean> resultsByFilter = new HashMap<>();
    return scan ->
        !isComparable(scan, target)
            || resultsByFilter.computeIfAbsent(
                Arrays.asList(
                    scan.getRead(), scan.schema(), scan.pruningPredicate(), scan.isChangeTarget()),
                _ ->
                    staged.get().map(table -> changesFiles(store, base, table, scan)).orElse(true));
  }

  private static Optional<TableMetadata> tryStageCommit(
      Store store, CatalogTable catalog, TableMetadata base, CommitRequest request) {
    try {
      return Optional.of(
          IcebergErrors.translateErrors(
              catalog.getAddress(),
              () -> {
                ConflictChecker.checkConflicts(store, base, request);
                SnapshotWriter writer = new SnapshotWriter(store, request);
                return request.target().mode() == TableTarget.WriteMode.ALTER
                    ? writer.changeDefinition(catalog, base).table()
                    : writer.writeSnapshot(catalog, base, Map.of()).table();
              }));
    } catch (LinealException e) {
      if (e.getCode().getCategory() == ErrorCode.Category.TRANSIENT) {
        throw e;
      }
      // The commit itself reports this failure, unless it is refused first.
      return Optional.empty();
    }
  }

  private static boolean changesFiles(
      Store store, TableMetadata base, TableMetadata staged, TableScan scan) {
    return scan.getRead().branches().stream()
        .anyMatch(
            branch ->
                (base.ref(branch) != null && staged.ref(branch) == null)
                    || !new ReadValidator(
                            store,
                            staged,
                            TableChanges.findLatestSnapshot(base, branch),
                            TableChanges.findLatestSnapshot(staged, branch))
                        .hasSameFiles(scan));
  }

  private boolean hasSameFiles(TableScan scan) {
    boolean hasSameDeletes =
        listDeleteManifests(readSnapshot).equals(listDeleteManifests(latestSnapshot));
    // Under the same deletes a shared manifest gives the same files, so a long scan is not
    // repeated.
    Set<ManifestKey> sharedKeys = new HashSet<>();
    if (hasSameDeletes) {
      sharedKeys.addAll(collectDataManifests(readSnapshot));
      sharedKeys.retainAll(collectDataManifests(latestSnapshot));
    }
    FileList read = planFiles(scan, readSnapshot, sharedKeys);
    FileList current = planFiles(scan, latestSnapshot, sharedKeys);
    // A file that snapshot isolation ignores may be in a further group, although no delete is new.
    if (!hasSameDeletes && !collectSharedDeletes(read).equals(collectSharedDeletes(current))) {
      return false;
    }
    Map<FileState, Long> readCounts = countFiles(read);
    Map<FileState, Long> currentCounts = countFiles(current);
    return ignoresAddedFiles(scan)
        ? currentCounts.entrySet().containsAll(readCounts.entrySet())
        : currentCounts.equals(readCounts);
  }

  /** One commit can combine DELETE, UPDATE and MERGE, so each must have snapshot isolation. */
  private boolean ignoresAddedFiles(TableScan scan) {
    return scan.isChangeTarget() && hasSnapshotIsolation(table);
  }

  private static boolean hasSnapshotIsolation(TableMetadata table) {
    return ISOLATION_PROPERTIES.stream()
        .allMatch(property -> table.property(property, "").equalsIgnoreCase("snapshot"));
  }

  /** A table can list a file twice, and then has its rows twice. */
  private static Map<FileState, Long> countFiles(FileList files) {
    return files
        .streamFiles()
        .collect(Collectors.groupingBy(FileState::describeFile, Collectors.counting()));
  }

  /** Returns the files of the delete groups. Their sequence numbers decide where they apply. */
  private static Set<DeleteFile> collectSharedDeletes(FileList files) {
    return files.deleteGroups().values().stream()
        .flatMap(group -> group.files().stream())
        .collect(Collectors.toSet());
  }

  private List<String> listDeleteManifests(@Nullable Snapshot snapshot) {
    return new Manifests(store, table)
        .listLiveManifests(snapshot, ManifestContent.DELETES).stream()
            .map(ManifestFile::path)
            .toList();
  }

  private Set<ManifestKey> collectDataManifests(@Nullable Snapshot snapshot) {
    return new Manifests(store, table)
        .listLiveManifests(snapshot, ManifestContent.DATA).stream()
            .map(ManifestKey::new)
            .collect(Collectors.toSet());
  }

  private FileList planFiles(
      TableScan scan, @Nullable Snapshot snapshot, Set<ManifestKey> skippedKeys) {
    Set<Integer> excludedIds =
        table.schema().columns().stream()
            .map(Types.NestedField::fieldId)
            .filter(id -> !scan.fieldIds().containsValue(id))
            .collect(Collectors.toSet());
    IcebergTable version =
        new IcebergTable(
            store,
            scan.tableName(),
            table,
            new PinnedSnapshot(snapshot, table.schema()),
            excludedIds,
            null);
    Expression predicate = scan.pruningPredicate();
    boolean isApplicable =
        predicate != null
            && Collections.indexOfSubList(scan.schema(), version.getSchema()) == 0
            && usesOnlyColumns(predicate, version.getSchema().size());
    return version.listFiles(
        isApplicable ? predicate : null,
        manifest -> !skippedKeys.contains(new ManifestKey(manifest)),
        (_, _) -> true);
  }

  /** The planner appends columns, such as the file's name, to those of the table. */
  private static boolean usesOnlyColumns(Expression expression, int columnCount) {
    return switch (expression) {
      case Expression.ColumnReference column -> column.index() < columnCount;
      case Expression.Call call ->
          call.arguments().stream().allMatch(argument -> usesOnlyColumns(argument, columnCount));
      default -> true;
    };
  }
}
