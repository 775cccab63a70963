package io.lineal.core.table;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The combined effect of a commit group's ALTER, DROP and CALL statements on one table. It is part
 * of the same commit as the group's write of that table.
 *
 * @param discardsHistory whether the table is dropped and created again, so that the commit removes
 *     its snapshots, branches, tags and properties
 * @param baseStructure what the table must have at the commit; null if any will do
 * @param structure what the table gets; null if no ALTER statement changes it
 * @param earlierOperations those before the write
 * @param laterOperations those after the write
 * @param renamesTable whether the job renames the table after this commit, which then stands for
 *     the rename in the check for write skew
 */
public record DefinitionChange(
    boolean discardsHistory,
    @Nullable Structure baseStructure,
    @Nullable Structure structure,
    PropertyChange properties,
    List<SnapshotOperation> earlierOperations,
    List<SnapshotOperation> laterOperations,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean renamesTable) {
  /** Marks a table as dropped, until its job removes it. */
  public static final String DROPPED_PROPERTY = "lineal.dropped";

  public boolean dropsTable() {
    return properties.updates().containsKey(DROPPED_PROPERTY);
  }

  public boolean hasOperations() {
    return !earlierOperations.isEmpty() || !laterOperations.isEmpty();
  }

  /** Returns the branches whose commits its operations can discard. They count as read. */
  public List<String> listResetBranches() {
    return Stream.concat(earlierOperations.stream(), laterOperations.stream())
        .flatMap(
            operation ->
                switch (operation) {
                  case SnapshotOperation.RollbackToSnapshot _,
                      SnapshotOperation.RollbackToTime _,
                      SnapshotOperation.SetCurrentSnapshot _ ->
                      Stream.of(BranchWrite.MAIN.name());
                  case SnapshotOperation.SetRef set
                      when set.isBranch()
                          && (set.mode() == SnapshotOperation.Mode.REPLACE
                              || set.mode() == SnapshotOperation.Mode.CREATE_OR_REPLACE) ->
                      Stream.of(set.name());
                  default -> Stream.empty();
                })
        .toList();
  }

  /** Returns whether the table or its columns change, whichever snapshot a scan reads. */
  public boolean changesAllRows() {
    return dropsTable()
        || discardsHistory
        || (structure != null
            && (baseStructure == null || !structure.schema().equals(baseStructure.schema())));
  }

  /**
   * Returns whether a scan of {@code branch} can give other rows afterwards, apart from the write.
   */
  public boolean changesRows(String branch) {
    return changesAllRows()
        || Stream.concat(earlierOperations.stream(), laterOperations.stream())
            .anyMatch(
                operation ->
                    switch (operation) {
                      case SnapshotOperation.SetRef set -> set.name().equals(branch);
                      case SnapshotOperation.RemoveRef removal -> removal.name().equals(branch);
                      case SnapshotOperation.FastForward forward -> forward.branch().equals(branch);
                      case SnapshotOperation.CherryPick _,
                          SnapshotOperation.RollbackToSnapshot _,
                          SnapshotOperation.RollbackToTime _,
                          SnapshotOperation.SetCurrentSnapshot _ ->
                          branch.equals(BranchWrite.MAIN.name());
                      case SnapshotOperation.RewriteManifests _,
                          SnapshotOperation.ExpireSnapshots _ ->
                          false;
                    });
  }

  /** Returns whether it only checks {@code baseStructure}, and so needs no commit of its own. */
  public boolean changesNothing() {
    return !discardsHistory
        && !renamesTable
        && !hasOperations()
        && structure == null
        && properties.updates().isEmpty()
        && properties.removals().isEmpty();
  }

  /** The parts of a definition that assign or use field ids, in Iceberg's JSON. */
  public record Structure(
      String schema,
      String partitionSpec,
      String sortOrder,
      int lastColumnId,
      int lastPartitionId) {}
}
