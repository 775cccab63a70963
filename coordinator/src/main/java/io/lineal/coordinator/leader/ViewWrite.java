package io.lineal.coordinator.leader;

import io.lineal.core.plan.JobPlan;
import io.lineal.core.table.CatalogChange;
import io.lineal.core.table.ViewRead;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A job's replacement or drop of the version {@code base} of a view.
 *
 * @param queryDigest that of the new definition; null for a drop
 */
record ViewWrite(String name, CatalogChange.ViewVersion base, @Nullable String queryDigest) {
  static List<ViewWrite> listWrites(JobPlan plan) {
    List<ViewWrite> writes = new ArrayList<>();
    for (CatalogChange change :
        plan.catalogUpdate() == null ? List.<CatalogChange>of() : plan.catalogUpdate().changes()) {
      if (change instanceof CatalogChange.SetView set && set.base() != null) {
        writes.add(
            new ViewWrite(
                String.join(".", set.identifier()), set.base(), set.definition().digestQuery()));
      } else if (change instanceof CatalogChange.DropView drop && drop.base() != null) {
        writes.add(new ViewWrite(String.join(".", drop.identifier()), drop.base(), null));
      }
    }
    return writes;
  }

  /** Returns whether {@code read} has preceded this write, and would see another query after it. */
  boolean changesRead(ViewRead read) {
    return base.uuid().equals(read.version().uuid())
        && base.versionId() >= read.version().versionId()
        && !read.queryDigest().equals(queryDigest);
  }
}
