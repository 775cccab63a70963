package io.lineal.table.planning;

import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import io.lineal.core.table.DefinitionChange;
import io.lineal.core.table.PropertyChange;
import io.lineal.core.table.TableAlteration;
import io.lineal.core.table.TableTarget;
import io.lineal.table.iceberg.DeclaredTypes;
import io.lineal.table.iceberg.DefinitionChanges;
import io.lineal.table.iceberg.TableAlterer;
import io.lineal.table.iceberg.TableChanges;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.apache.iceberg.Schema;
import org.apache.iceberg.TableMetadata;
import org.jspecify.annotations.Nullable;

/**
 * The metadata that a script's statements so far would give one table, apart from new snapshots.
 */
final class PlannedDefinition {
  /** After DROP TABLE, an empty table that the next write defines; null if there is no table. */
  private @Nullable TableMetadata current;

  /** Has the snapshots and the schema with which the table's stored rows are read. */
  private @Nullable TableMetadata readable;

  /** {@link #current} at the start of the commit group. */
  private @Nullable TableMetadata groupBase;

  final PlannedSnapshots snapshots = new PlannedSnapshots(this);

  private final Set<String> changedKeys = new TreeSet<>();
  private boolean changesStructure;

  /** Stays set in later groups, whose commits cannot expect the pinned schema. */
  private boolean checksStructure;

  private boolean discardsHistory;
  private boolean isDropped;
  private boolean isDropCommitted;
  private boolean hasNewRows;
  private boolean validatesReads;
  private boolean isRenamed;

  PlannedDefinition(@Nullable TableMetadata pinned) {
    isDropped = DefinitionChanges.isDropped(pinned);
    isDropCommitted = isDropped;
    // A scan recognizes a moved table by the location of its metadata file.
    current =
        pinned == null
            ? null
            : TableChanges.keepLocation(DeclaredTypes.removeObsolete(pinned), pinned);
    readable = pinned;
    groupBase = pinned;
  }

  /** Returns null if the table does not exist at this point of the script. */
  @Nullable TableMetadata findDefinition() {
    return isDropped ? null : current;
  }

  @Nullable Schema findSchema() {
    return current == null ? null : current.schema();
  }

  @Nullable TableMetadata findReadable() {
    return isDropped ? null : readable;
  }

  /** Returns what the next write changes, or null if its commit creates the table. */
  @Nullable TableMetadata findWriteBase() {
    return current;
  }

  boolean isDropped() {
    return isDropped;
  }

  /** Returns whether an earlier commit has dropped the table, which is still in its catalog. */
  boolean isDropCommitted() {
    return isDropCommitted;
  }

  void validateReads() {
    validatesReads = true;
  }

  /** Must be called in the script's last commit group. */
  void markRenamed() {
    isRenamed = true;
  }

  boolean validatesReads() {
    return validatesReads;
  }

  void applyWrite(TableTarget target) {
    if (target.mode() == TableTarget.WriteMode.REPLACE
        && groupBase != null
        && !discardsHistory
        && (!changesStructure || snapshots.hasOperations())) {
      checkNotRetypedInSteps(groupBase, target);
    }
    current =
        TableChanges.applyDefinition(
            current, isDropped ? target.withMode(TableTarget.WriteMode.REPLACE, false) : target);
    isDropped = false;
    hasNewRows = true;
    snapshots.checkRetentionUnchanged(target.name());
  }

  /** The commit sees only the group's first and last columns, and would report a conflict. */
  private static void checkNotRetypedInSteps(TableMetadata groupBase, TableTarget target) {
    String path = TableChanges.findColumnChangedInBranch(groupBase, target);
    if (path != null) {
      throw new LinealException(
          ErrorCode.SQL_UNSUPPORTED,
          "Table %s has a branch, and one transaction removes its column %s and defines it with another type; add COMMIT between the two"
              .formatted(target.name(), path));
    }
  }

  void applyAlteration(String name, TableAlteration alteration) {
    if (!(alteration instanceof TableAlteration.ChangeProperties)) {
      snapshots.checkRedefinable(name);
    }
    TableMetadata before = Objects.requireNonNull(current);
    TableMetadata after = TableAlterer.applyAlteration(name, before, alteration);
    snapshots.columnChanges.addAlteration(name, before, after);
    // A property is also set if it has that value, which another job may change before the commit.
    PropertyChange properties =
        alteration instanceof TableAlteration.ChangeProperties(PropertyChange requested)
            ? requested
            : PropertyChange.compareProperties(before.properties(), after.properties());
    changedKeys.addAll(properties.updates().keySet());
    changedKeys.addAll(properties.removals());
    changesStructure |= !(alteration instanceof TableAlteration.ChangeProperties);
    checksStructure |= changesStructure;
    current = after;
    snapshots.checkRetentionUnchanged(name);
    if (!hasNewRows) {
      readable = after;
    }
  }

  /** Returns whether the catalog has the table, as opposed to only this commit group. */
  boolean applyDrop(String name) {
    snapshots.checkRedefinable(name);
    snapshots.applyDrop();
    changedKeys.clear();
    changesStructure = false;
    hasNewRows = false;
    isDropped = groupBase != null;
    discardsHistory = isDropped;
    current = isDropped ? DefinitionChanges.clearDefinition(Objects.requireNonNull(current)) : null;
    readable = readable == null ? null : current;
    return isDropped;
  }

  /** Returns null if the group has no effective ALTER, DROP or CALL statement for the table. */
  @Nullable DefinitionChange finishGroup() {
    DefinitionChange change = describeChange();
    snapshots.finishGroup();
    groupBase = current;
    isDropCommitted = isDropped;
    changedKeys.clear();
    changesStructure = false;
    discardsHistory = false;
    validatesReads = false;
    return change;
  }

  private @Nullable DefinitionChange describeChange() {
    if (current == null
        || isDropCommitted
        || !(discardsHistory
            || checksStructure
            || validatesReads
            || isRenamed
            || !changedKeys.isEmpty()
            || snapshots.hasOperations())) {
      return null;
    }
    DefinitionChange.Structure baseStructure =
        checksStructure && groupBase != null
            ? DefinitionChanges.describeStructure(groupBase)
            : null;
    if (isDropped) {
      return new DefinitionChange(
          false,
          baseStructure,
          null,
          new PropertyChange(Map.of(DefinitionChange.DROPPED_PROPERTY, "true"), List.of()),
          List.of(),
          List.of(),
          false);
    }
    Map<String, String> updates = new TreeMap<>(current.properties());
    updates.keySet().retainAll(changedKeys);
    return new DefinitionChange(
        discardsHistory,
        baseStructure,
        changesStructure ? DefinitionChanges.describeStructure(current) : null,
        new PropertyChange(
            updates, changedKeys.stream().filter(key -> !updates.containsKey(key)).toList()),
        snapshots.listEarlierOperations(),
        snapshots.listLaterOperations(),
        isRenamed);
  }
}
