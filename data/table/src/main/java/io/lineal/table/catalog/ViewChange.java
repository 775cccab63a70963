package io.lineal.table.catalog;

import io.lineal.core.table.CatalogChange;
import java.util.List;
import java.util.stream.Stream;
import org.apache.iceberg.catalog.TableIdentifier;
import org.apache.iceberg.view.ViewMetadata;
import org.jspecify.annotations.Nullable;

/**
 * What is needed to look for a job's change of a view in its catalog.
 *
 * @param base the version that the job has replaced or dropped; null if it has created the view
 */
public record ViewChange(
    List<String> identifier, CatalogChange.@Nullable ViewVersion base, boolean dropsView) {
  /** Returns null for a change of a table or a namespace. */
  public static @Nullable ViewChange findChange(CatalogChange change) {
    return switch (change) {
      case CatalogChange.SetView view -> new ViewChange(view.identifier(), view.base(), false);
      case CatalogChange.DropView drop -> new ViewChange(drop.identifier(), drop.base(), true);
      default -> null;
    };
  }

  /** Returns whether the catalog shows that it lacks the change, which it has once confirmed. */
  public boolean isLost(CatalogClient client, String jobId) {
    TableIdentifier name = CatalogNames.createIdentifier(identifier);
    Stream<ViewMetadata> history = dropsView ? null : client.streamViewHistory(name);
    return history == null
        ? base != null && base.equals(IcebergViews.findVersion(client.loadView(name)))
        : !hasVersionOfJob(history, jobId);
  }

  /** Returns whether the job has written the view, even if another has dropped it since. */
  public boolean isInHistory(CatalogClient client, String jobId) {
    Stream<ViewMetadata> history =
        client.streamViewHistory(CatalogNames.createIdentifier(identifier));
    return history != null && hasVersionOfJob(history, jobId);
  }

  private boolean hasVersionOfJob(Stream<ViewMetadata> history, String jobId) {
    return history
        .takeWhile(view -> base == null || !base.equals(IcebergViews.findVersion(view)))
        .anyMatch(view -> IcebergViews.hasVersionOfJob(view, jobId));
  }
}
