package io.lineal.core.table;

import io.lineal.core.type.Field;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What the leader does after a job's last commit and before its end.
 *
 * @param warehouse to which it applies {@code changes} in order; null if there are none
 * @param expiredTableNames the tables from which it first deletes the files of expired snapshots
 * @param exportUris the directories that it replaces by the files which the last commit has staged
 */
public record CatalogUpdate(
    @Nullable String warehouse,
    List<CatalogChange> changes,
    List<String> expiredTableNames,
    List<String> exportUris,
    @Nullable ProcedureResult result) {
  /**
   * The job's result, which only its commit to a table decides.
   *
   * @param countsDeletions whether the row has the numbers of deleted files instead
   */
  public record ProcedureResult(String tableName, List<Field> fields, boolean countsDeletions) {}

  public List<String> describeChanges() {
    return Stream.of(
            exportUris.stream().map(uri -> "INSERT OVERWRITE DIRECTORY " + uri),
            expiredTableNames.stream().map(name -> "CALL system.expire_snapshots for " + name),
            changes.stream().map(CatalogChange::describeChange))
        .flatMap(descriptions -> descriptions)
        .toList();
  }
}
