package io.lineal.table.conflict;

import io.lineal.core.table.DefinitionChange;
import io.lineal.core.table.SnapshotEffects;
import io.lineal.core.table.TableBase;
import io.lineal.core.table.TableCommit;
import io.lineal.core.table.TableTarget;
import io.lineal.core.table.TableTarget.WriteMode;
import io.lineal.storage.Store;
import io.lineal.storage.Uris;
import io.lineal.table.iceberg.DeclaredTypes;
import io.lineal.table.iceberg.DefinitionChanges;
import io.lineal.table.iceberg.IcebergSchemas;
import io.lineal.table.iceberg.MarkerProperties;
import io.lineal.table.iceberg.TableChanges;
import io.lineal.table.write.CommitOperations;
import io.lineal.table.write.CommitRequest;
import io.lineal.transaction.TransactionErrors;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.SnapshotRef;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.types.Types;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether a write can be serialized after every commit that the table has. A write that did
 * not read the table can, unless the table's definition has changed under it.
 */
public final class ConflictChecker {
  private ConflictChecker() {}

  public static void checkConflicts(
      Store store, @Nullable TableMetadata base, CommitRequest request) {
    TableTarget target = request.target();
    TableBase planned = target.base();
    if (planned != null && (base == null || !Objects.equals(base.uuid(), planned.uuid()))) {
      throw TransactionErrors.createConflictError(
          target, "the table that it was planned for no longer exists");
    }
    if (base != null && isRecreated(base, request)) {
      throw TransactionErrors.createConflictError(
          target, "another job has dropped it and created it again");
    }
    if (!request.isForced() && isReadByJob(base, request)) {
      checkUnchanged(store, base, request);
    }
    if (base == null) {
      return;
    }
    if (planned != null && !request.isForced()) {
      checkReadRefs(base, request, planned);
    }
    if (target.mode() == WriteMode.CREATE) {
      throw TransactionErrors.createConflictError(target, "another writer has created it");
    }
    String definitionConflict = DefinitionChanges.findConflict(base, target);
    if (definitionConflict != null) {
      throw TransactionErrors.createConflictError(target, definitionConflict);
    }
    DefinitionChange change = target.change();
    if (target.mode() == WriteMode.ALTER || (change != null && change.structure() != null)) {
      // Any rows were written for the structure that the commit sets.
      return;
    }
    boolean isCompatible =
        target.mode() == WriteMode.REPLACE
            ? !reusesFieldId(base, target)
            : TableChanges.hasDefinition(base, target) && hasDeclaredTypes(base, target);
    if (!isCompatible || base.formatVersion() != TableChanges.FORMAT_VERSION) {
      throw TransactionErrors.createConflictError(
          target, "another writer has changed its schema, partitioning or format version");
    }
    if (target.mode() == WriteMode.REPLACE && (change == null || !change.discardsHistory())) {
      CommitOperations.checkBranches(base, target);
    }
  }

  private static boolean isRecreated(TableMetadata table, CommitRequest request) {
    return Stream.concat(
            Stream.ofNullable(request.target().base()).map(TableBase::lastSequenceNumber),
            request.listEarlierCommitsToTarget().stream().map(TableCommit::sequenceNumber))
        .max(Long::compare)
        .filter(knownNumber -> DefinitionChanges.isRecreatedAfter(table, knownNumber))
        .isPresent();
  }

  /** A scan of one of the table's metadata files has the table's location, but is no alias. */
  private static boolean isReadByJob(@Nullable TableMetadata table, CommitRequest request) {
    return request.target().readByJob()
        || (table != null
            && request.inputs().stream()
                .anyMatch(
                    scan ->
                        !scan.isCompaction()
                            && scan.location().equals(Uris.normalizeUri(table.location()))));
  }

  /**
   * The table must be as the job's previous commit left it, or else give its scans what it did at
   * submit.
   */
  private static void checkUnchanged(
      Store store, @Nullable TableMetadata table, CommitRequest request) {
    TableTarget target = request.target();
    Snapshot own = table == null ? null : findLastSnapshot(table, request.jobId());
    Long expectedId = findExpectedSnapshotId(request);
    Snapshot latest = TableChanges.findLatestSnapshot(table, target);
    Long currentId = latest == null ? null : latest.snapshotId();
    if (!Objects.equals(currentId, expectedId)
        && (table == null
            || own != null
            || !ReadValidator.areReadsUnchanged(store, table, request))) {
      throw TransactionErrors.createConflictError(
          target,
          "the job read snapshot %s, and another writer has since made snapshot %s current, which may change what it read"
              .formatted(expectedId, currentId));
    }
    Integer expectedSchemaId =
        own != null
            ? own.schemaId()
            : target.base() == null ? null : Integer.valueOf(target.base().schemaId());
    // After the script's own ALTER TABLE, the base structure replaces this check.
    boolean isAltered = target.change() != null && target.change().baseStructure() != null;
    if (table != null
        && !isAltered
        && expectedSchemaId != null
        && table.currentSchemaId() != expectedSchemaId) {
      throw TransactionErrors.createConflictError(
          target, "the job read it, and another writer has since changed its schema");
    }
  }

  private static @Nullable Snapshot findLastSnapshot(TableMetadata table, String jobId) {
    return table.snapshots().stream()
        .filter(
            snapshot ->
                snapshot.summary() != null
                    && jobId.equals(snapshot.summary().get(MarkerProperties.JOB_ID_PROPERTY)))
        .max(Comparator.comparingLong(Snapshot::sequenceNumber))
        .orElse(null);
  }

  /**
   * Returns the latest snapshot of the written branch as the job knows it. A missing one follows
   * main.
   */
  private static @Nullable Long findExpectedSnapshotId(CommitRequest request) {
    TableTarget target = request.target();
    Map<String, Long> knownIds =
        new HashMap<>(target.base() == null ? Map.of() : target.base().readRefs());
    knownIds.putAll(collectOwnRefs(request));
    for (String name : List.of(target.branch().name(), SnapshotRef.MAIN_BRANCH)) {
      Long snapshotId = knownIds.get(name);
      if (snapshotId == null) {
        return target.baseSnapshotId();
      }
      if (snapshotId != SnapshotEffects.NO_SNAPSHOT) {
        return snapshotId;
      }
    }
    return null;
  }

  /** Returns where the job's earlier commits have left the references that they moved. */
  private static Map<String, Long> collectOwnRefs(CommitRequest request) {
    Map<String, Long> snapshotIds = new HashMap<>();
    request.earlierCommits().stream()
        .filter(commit -> commit.isTo(request.target()))
        .forEach(commit -> snapshotIds.putAll(commit.getChangedRefs()));
    return snapshotIds;
  }

  private static void checkReadRefs(TableMetadata table, CommitRequest request, TableBase planned) {
    TableTarget target = request.target();
    Set<String> names = new TreeSet<>(planned.readRefs().keySet());
    if (planned.readsAllRefs()) {
      names.addAll(table.refs().keySet());
    }
    if (!target.hasOperations()) {
      // checkUnchanged accepts the changes of this branch that the job's scans do not see.
      names.remove(target.branch().name());
    }
    Map<String, Long> expectedIds = new HashMap<>(planned.readRefs());
    expectedIds.putAll(collectOwnRefs(request));
    for (String name : names) {
      if (TableChanges.getSnapshotId(table, name)
          != expectedIds.getOrDefault(name, SnapshotEffects.NO_SNAPSHOT)) {
        throw TransactionErrors.createConflictError(
            target,
            "the job read its branch or tag %s, which another writer has since changed"
                .formatted(name));
      }
    }
  }

  /** Returns whether the rows were checked against the limits that the table has now. */
  private static boolean hasDeclaredTypes(TableMetadata table, TableTarget target) {
    return DeclaredTypes.createProperties(target)
        .entrySet()
        .containsAll(
            DeclaredTypes.createProperties(
                    target, DeclaredTypes.readDeclarations(DeclaredTypes.removeObsolete(table)))
                .entrySet());
  }

  /** Returns whether a concurrent schema change gave one of the target's ids to another field. */
  private static boolean reusesFieldId(TableMetadata table, TableTarget target) {
    Map<Integer, Map.Entry<String, Types.NestedField>> latestFields = new HashMap<>();
    Stream.concat(table.schemas().stream(), Stream.of(table.schema()))
        .flatMap(schema -> IcebergSchemas.indexFields(schema).entrySet().stream())
        .forEach(field -> latestFields.put(field.getValue().fieldId(), field));
    return IcebergSchemas.indexFields(IcebergSchemas.createSchema(target)).entrySet().stream()
        .filter(field -> field.getValue().fieldId() <= table.lastColumnId())
        .anyMatch(
            field -> {
              Map.Entry<String, Types.NestedField> latest =
                  latestFields.get(field.getValue().fieldId());
              return latest == null
                  || !latest.getKey().equals(field.getKey())
                  || !IcebergSchemas.canPromote(latest.getValue().type(), field.getValue().type());
            });
  }
}
