package io.lineal.table.planning;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import io.lineal.core.table.BranchWrite;
import io.lineal.core.table.SnapshotOperation;
import io.lineal.core.table.TableTarget;
import io.lineal.core.table.TableVersion;
import io.lineal.storage.MemoryStore;
import io.lineal.storage.Uris;
import io.lineal.table.iceberg.TableChanges;
import io.lineal.table.scan.PinnedSnapshot;
import io.lineal.table.write.ManifestRewrite;
import io.lineal.table.write.SnapshotOperator;
import io.lineal.table.write.StagingOperations;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.SnapshotParser;
import org.apache.iceberg.SnapshotRef;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableProperties;
import org.apache.iceberg.exceptions.ValidationException;
import org.apache.iceberg.util.JsonUtil;
import org.jspecify.annotations.Nullable;

/**
 * The branches, tags and snapshots that a script's statements so far would give one table. A
 * placeholder stands for each snapshot that only the commit will create. The commit of a group has
 * operations, at most one write, and further operations.
 */
final class PlannedSnapshots {
  private static final String PLACEHOLDER_LOCATION = "planned";

  final ColumnChangeOrder columnChanges = new ColumnChangeOrder();
  private final PlannedDefinition definition;

  /** Null before the first write or operation. Only its snapshots and references are current. */
  private @Nullable TableMetadata preview;

  /** The references that operations have moved, and those from which they took the snapshots. */
  private final Set<String> movedRefs = new HashSet<>();

  private final Set<String> sourceRefs = new HashSet<>();

  /** The values of {@code spark.wap.branch}, which stand for the main branch until they exist. */
  private final Set<String> auditBranches = new HashSet<>();

  private final Set<String> writtenBranches = new HashSet<>();
  private final List<SnapshotOperation> earlierOperations = new ArrayList<>();
  private final List<SnapshotOperation> laterOperations = new ArrayList<>();

  /** The retention properties that each expiry of the group has seen. */
  private final Set<Map<String, String>> expiryRetentions = new HashSet<>();

  private @Nullable BranchWrite groupWrite;
  private boolean isCompacted;
  private boolean isCompactedInGroup;
  private int operationCount;

  PlannedSnapshots(PlannedDefinition definition) {
    this.definition = definition;
  }

  /** Changes whenever a name may select another snapshot. */
  int getOperationCount() {
    return operationCount;
  }

  List<SnapshotOperation> listEarlierOperations() {
    return List.copyOf(earlierOperations);
  }

  List<SnapshotOperation> listLaterOperations() {
    return List.copyOf(laterOperations);
  }

  boolean hasOperations() {
    return !earlierOperations.isEmpty() || !laterOperations.isEmpty();
  }

  void finishGroup() {
    earlierOperations.clear();
    laterOperations.clear();
    expiryRetentions.clear();
    columnChanges.finishGroup();
    groupWrite = null;
    isCompactedInGroup = false;
  }

  /** A commit sets the group's last properties before it applies any operation. */
  void checkRetentionUnchanged(String name) {
    if (expiryRetentions.stream().anyMatch(retention -> !retention.equals(getRetention()))) {
      throw createUnsupportedException(
          "The retention of table %s changes to %s after expire_snapshots, which would apply it; add COMMIT after the CALL"
              .formatted(name, getRetention()));
    }
  }

  private Map<String, String> getRetention() {
    Map<String, String> properties = new TreeMap<>(getDefinition().properties());
    properties
        .keySet()
        .removeIf(
            key -> !key.startsWith("history.expire.") && !key.equals(TableProperties.GC_ENABLED));
    return properties;
  }

  void applyDrop() {
    finishGroup();
    preview = null;
  }

  void addAuditBranch(String branch) {
    auditBranches.add(branch);
  }

  boolean isAuditBranch(String branch) {
    return auditBranches.contains(branch);
  }

  /** Only the planner's main branch follows a change of the table's columns. */
  void checkRedefinable(String name) {
    if (isCompacted
        || writtenBranches.stream().anyMatch(branch -> !branch.equals(SnapshotRef.MAIN_BRANCH))) {
      throw createUnsupportedException(
          "Table %s is altered, replaced or dropped after a compaction or a write to a branch; use two jobs"
              .formatted(name));
    }
  }

  void checkSpelling(String name, String refName) {
    writtenBranches.forEach(branch -> checkSpelling(name, branch, refName));
  }

  /** The planner knows the rows of a written branch by its name in lower case. */
  static void checkSpelling(String name, String writtenBranch, String refName) {
    if (writtenBranch.equalsIgnoreCase(refName) && !writtenBranch.equals(refName)) {
      throw createUnsupportedException(
          "%s: the job writes the branch %s and uses %s, which differs only in letter case; use two jobs"
              .formatted(name, writtenBranch, refName));
    }
  }

  /** Returns whether the reference has rows that only the commit will store. */
  boolean isWritten(String refName) {
    if (preview == null || (preview.ref(refName) == null && !auditBranches.contains(refName))) {
      return false;
    }
    Snapshot latest = TableChanges.findLatestSnapshot(preview, refName);
    return latest != null && PLACEHOLDER_LOCATION.equals(latest.manifestListLocation());
  }

  /** Returns the references whose snapshots at submit decide what {@code refName} selects now. */
  Set<String> listDependencies(String refName) {
    Set<String> names = new TreeSet<>(Set.of(refName));
    if (isMissingAuditBranch(refName)) {
      names.add(SnapshotRef.MAIN_BRANCH);
    }
    if (!Collections.disjoint(names, movedRefs)) {
      names.addAll(sourceRefs);
    }
    return names;
  }

  /** {@code readable} has the stored snapshots, and the schema with which a branch is read. */
  PinnedSnapshot resolveVersion(String name, TableMetadata readable, @Nullable TableVersion given) {
    TableVersion version =
        given instanceof TableVersion.Reference(String refName) && isMissingAuditBranch(refName)
            ? null
            : given;
    List<String> branches =
        List.copyOf(
            listDependencies(
                given instanceof TableVersion.Reference(String refName)
                    ? refName
                    : SnapshotRef.MAIN_BRANCH));
    if (operationCount == 0) {
      PinnedSnapshot stored = PinnedSnapshot.resolveVersion(name, readable, version);
      // After a write, only the planner's rows of the main branch follow a change of the columns.
      return given instanceof TableVersion.Reference(String refName)
              && (version == null || readable.ref(refName).isBranch())
          ? new PinnedSnapshot(stored.snapshot(), getDefinition().schema(), branches)
          : stored;
    }
    checkSchemaUnchanged(name);
    TableMetadata table = getPreview();
    PinnedSnapshot pinned = PinnedSnapshot.resolveVersion(name, table, version);
    boolean isBranch =
        version == null
            || (version instanceof TableVersion.Reference(String refName)
                && table.ref(refName).isBranch());
    // CREATE BRANCH adds an empty snapshot to a table that has none.
    return new PinnedSnapshot(
        pinned.snapshot() == null ? null : readable.snapshot(pinned.snapshot().snapshotId()),
        isBranch ? readable.schema() : pinned.schema(),
        isBranch ? branches : List.of());
  }

  /** The mode ALTER stands for the conversion of the written rows after ALTER TABLE. */
  void addWrite(String name, BranchWrite branch, TableTarget.WriteMode mode) {
    boolean isCompaction = mode == TableTarget.WriteMode.COMPACT;
    if (isCompacted && (isCompaction || mode == TableTarget.WriteMode.REWRITE)) {
      throw createUnsupportedException(
          "The files of table %s are rewritten after a compaction, whose files are unknown at submit; use two jobs"
              .formatted(name));
    }
    if (groupWrite != null
        && (!groupWrite.name().equals(branch.name())
            || groupWrite.isStaged()
            || branch.isStaged()
            || isCompaction
            || isCompactedInGroup
            || !laterOperations.isEmpty())) {
      throw createUnsupportedException(
          "This write of %s needs another snapshot than the script's previous one, and a transaction writes one per table; add COMMIT before it"
              .formatted(name));
    }
    if (!branch.name().equals(SnapshotRef.MAIN_BRANCH)) {
      checkBranch(name, branch);
    }
    if (groupWrite == null && !isCompaction) {
      addPlaceholder(branch);
    }
    if (mode != TableTarget.WriteMode.ALTER
        && branch.name().equals(SnapshotRef.MAIN_BRANCH)
        && !branch.isStaged()) {
      columnChanges.addSnapshot();
    }
    groupWrite = branch;
    writtenBranches.add(branch.name());
    isCompacted |= isCompaction;
    isCompactedInGroup = isCompaction;
  }

  /** Implements {@link Metastore.Snapshots#applyOperation}. */
  Set<String> applyOperation(String name, SnapshotOperation operation) {
    TableMetadata before =
        TableChanges.startChange(getPreview()).setProperties(getDefinition().properties()).build();
    try {
      previewOperation(before, operation);
    } catch (ValidationException | IllegalArgumentException e) {
      throw new LinealException(
          ErrorCode.SQL_INVALID,
          "Cannot change the snapshots of table %s: %s".formatted(name, e.getMessage()),
          e);
    }
    columnChanges.addOperation(name, operation);
    SnapshotOperator.listRestoredSnapshots(before, getPreview())
        .forEach(columnChanges::addRestoredSnapshot);
    (groupWrite == null ? earlierOperations : laterOperations).add(operation);
    operationCount++;
    if (operation instanceof SnapshotOperation.ExpireSnapshots) {
      expiryRetentions.add(getRetention());
    }
    Optional.ofNullable(findSourceRef(operation)).ifPresent(sourceRefs::add);
    Set<String> names = new TreeSet<>(TableChanges.compareRefs(before, getPreview()).keySet());
    movedRefs.addAll(names);
    // An operation that has no effect at submit may have one at the commit.
    if (operation instanceof SnapshotOperation.SetRef set) {
      movedRefs.add(set.name());
    } else if (operation instanceof SnapshotOperation.FastForward forward) {
      movedRefs.add(forward.branch());
      if (isWritten(forward.branch())) {
        writtenBranches.add(forward.branch());
      }
    } else if (operation instanceof SnapshotOperation.SetCurrentSnapshot) {
      movedRefs.add(SnapshotRef.MAIN_BRANCH);
    }
    names.removeIf(
        refName -> before.ref(refName) == null && !refName.equals(SnapshotRef.MAIN_BRANCH));
    auditBranches.stream().filter(branch -> before.ref(branch) == null).forEach(names::add);
    return names;
  }

  /** Reads no manifest, so only the commit finds a cherry-pick that conflicts. */
  private void previewOperation(TableMetadata table, SnapshotOperation operation) {
    SnapshotOperator operator =
        new SnapshotOperator(new MemoryStore(), Uris.LOCAL_ROOT_URI + PLACEHOLDER_LOCATION);
    preview = table;
    switch (operation) {
      case SnapshotOperation.CherryPick pick -> {
        columnChanges.addRestoredSnapshot(
            table.snapshot(SnapshotOperator.resolveSource(table, pick)));
        addPlaceholder(BranchWrite.MAIN);
      }
      case SnapshotOperation.RewriteManifests rewrite -> {
        var _ = ManifestRewrite.resolveSpec(getDefinition(), rewrite);
      }
      case SnapshotOperation.ExpireSnapshots expiry ->
          preview =
              operator
                  .applyOperation(
                      table,
                      new SnapshotOperation.ExpireSnapshots(
                          expiry.cutoffMillis(),
                          expiry.retainedCount(),
                          expiry.snapshotIds(),
                          false))
                  .table();
      default -> preview = operator.applyOperation(table, operation).table();
    }
  }

  private static @Nullable String findSourceRef(SnapshotOperation operation) {
    return switch (operation) {
      case SnapshotOperation.SetRef set when set.snapshotId() == null -> SnapshotRef.MAIN_BRANCH;
      case SnapshotOperation.RollbackToTime _ -> SnapshotRef.MAIN_BRANCH;
      case SnapshotOperation.SetCurrentSnapshot set -> set.ref();
      case SnapshotOperation.FastForward forward -> forward.to();
      default -> null;
    };
  }

  private void checkBranch(String name, BranchWrite branch) {
    checkSpelling(name, branch.name());
    checkSchemaUnchanged(name);
    SnapshotRef ref = getPreview().ref(branch.name());
    if (ref == null && !branch.createsBranch()) {
      throw new LinealException(
          ErrorCode.TABLE_NOT_FOUND,
          "The branch of %s does not exist; create it with ALTER TABLE ... CREATE BRANCH"
              .formatted(name));
    }
    if (ref != null && ref.isTag()) {
      throw new LinealException(
          ErrorCode.SQL_INVALID, "%s is a tag, which cannot be written".formatted(name));
    }
  }

  private void checkSchemaUnchanged(String name) {
    TableMetadata readable = definition.findReadable();
    if (readable != null && !readable.schema().sameSchema(getDefinition().schema())) {
      throw createUnsupportedException(
          "The stored rows of %s are used after the script has written the table and changed its columns; use two jobs"
              .formatted(name));
    }
  }

  private void addPlaceholder(BranchWrite branch) {
    TableMetadata table = getPreview();
    Snapshot parent = TableChanges.findLatestSnapshot(table, branch.name());
    ObjectNode json =
        JsonUtil.mapper()
            .createObjectNode()
            .put("snapshot-id", StagingOperations.createRandomId())
            .put("sequence-number", table.nextSequenceNumber())
            .put("timestamp-ms", System.currentTimeMillis())
            .put("manifest-list", PLACEHOLDER_LOCATION);
    if (parent != null) {
      json.put("parent-snapshot-id", parent.snapshotId());
    }
    json.putObject("summary").put("operation", "append");
    preview =
        TableChanges.addSnapshot(table, SnapshotParser.fromJson(json.toString()), branch, Map.of());
  }

  private boolean isMissingAuditBranch(String refName) {
    return auditBranches.contains(refName) && getPreview().ref(refName) == null;
  }

  private TableMetadata getPreview() {
    return preview != null ? preview : getDefinition();
  }

  private TableMetadata getDefinition() {
    return Objects.requireNonNull(definition.findWriteBase());
  }

  private static LinealException createUnsupportedException(String message) {
    return new LinealException(ErrorCode.SQL_UNSUPPORTED, message);
  }
}
