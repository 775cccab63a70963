package io.lineal.core.table;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A job's replacement or drop of the version {@code base} of a view.
 *
 * @param queryDigest that of the new definition; null for a drop
 * @param announcementRoot see {@link ViewRead}
 * @param address set only in the record of the transaction that makes this change
 */
public record ViewWrite(
    String name,
    CatalogChange.ViewVersion base,
    @Nullable String queryDigest,
    @Nullable String announcementRoot,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Address address) {
  /** Lets other jobs find out whether a writer that was killed has changed the view. */
  public record Address(String warehouse, List<String> identifier) {}

  public ViewWrite withAddress(Address newAddress) {
    return new ViewWrite(name, base, queryDigest, announcementRoot, newAddress);
  }

  /**
   * Returns where the writer announces itself. A catalog can permit the change of a view without
   * access to its location, so that includes the catalog's tables among {@code inputs}.
   */
  public List<String> listAnnouncementRoots(List<TableScan> inputs) {
    return Stream.concat(
            Stream.ofNullable(announcementRoot),
            inputs.stream()
                .flatMap(TableScan::streamReads)
                .filter(
                    scan ->
                        scan.getRead().catalogUrl() != null
                            && scan.findMetadataTransactions() != null)
                .map(
                    scan ->
                        JobLayout.getViewAnnouncementCopy(scan.getTableLocation(), base.uuid())))
        .distinct()
        .toList();
  }

  /** Returns whether {@code read} has preceded this write, and would see another query after it. */
  public boolean changesRead(ViewRead read) {
    return base.uuid().equals(read.version().uuid())
        && base.versionId() >= read.version().versionId()
        && !read.queryDigest().equals(queryDigest);
  }
}
