package io.lineal.core.table;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The part of an Iceberg table on which a scan depends, apart from its filter. Every commit to the
 * table counts as a change of it, unless the commit is known to concern only other parts.
 *
 * @param catalogUrl the URL by which the scan has found the table; null for a directory
 * @param branches those that decide which snapshot the scan reads, or {@link #ALL_BRANCHES}. A
 *     missing {@code spark.wap.branch} depends on itself and on the main branch
 * @param readsMetadata whether the scan is that of a metadata table
 */
public record TableRead(
    String location, @Nullable String catalogUrl, List<String> branches, boolean readsMetadata) {
  /** Includes tags and staged snapshots. */
  public static final List<String> ALL_BRANCHES = List.of();

  public boolean isChangedBy(TableTarget target) {
    return location.equals(target.location())
        && (isChangedByWrite(target) || isChangedByDefinition(target) || isRenamedBy(target));
  }

  private boolean isChangedByWrite(TableTarget target) {
    return target.mode() != TableTarget.WriteMode.ALTER
        && (target.mode().definesTable()
            || branches.isEmpty()
            || (!target.branch().isStaged() && branches.contains(target.branch().name())));
  }

  /** {@code target} must be this table. */
  public boolean isChangedByDefinition(TableTarget target) {
    DefinitionChange change = target.change();
    return change != null && (readsMetadata || branches.stream().anyMatch(change::changesRows));
  }

  /** {@code target} must be this table. A read by the table's new name has followed the rename. */
  public boolean isRenamedBy(TableTarget target) {
    return target.change() != null
        && target.change().renamesTable()
        && catalogUrl != null
        && TableUris.getIdentifier(catalogUrl)
            .equalsIgnoreCase(TableUris.getIdentifier(target.getAddress()));
  }
}
