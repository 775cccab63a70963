package io.lineal.table.planning;

import io.lineal.table.catalog.IcebergViews;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import org.apache.iceberg.catalog.TableIdentifier;
import org.apache.iceberg.view.ViewMetadata;
import org.apache.iceberg.view.ViewMetadataParser;
import org.jspecify.annotations.Nullable;

/**
 * The versions of the stored views that a job reads. A view that is unchanged from before the loads
 * of the job's tables until after them belongs to the same state as those tables.
 */
public final class PinnedViews {
  public static final PinnedViews NONE = new PinnedViews(Map.of(), _ -> null);

  private final Map<TableIdentifier, ViewMetadata> versions;
  private final Function<TableIdentifier, @Nullable ViewMetadata> loader;

  PinnedViews(
      Map<TableIdentifier, ViewMetadata> versions,
      Function<TableIdentifier, @Nullable ViewMetadata> loader) {
    this.versions = versions;
    this.loader = loader;
  }

  /**
   * Loads the views again, and returns the name of one that has changed.
   *
   * @param earlier was pinned before the loads of the tables, if those preceded this planning
   * @param comparesHistory whether a view has changed if it has returned to its definition
   */
  public @Nullable String findChangedView(PinnedViews earlier, boolean comparesHistory) {
    for (Map.Entry<TableIdentifier, ViewMetadata> entry : versions.entrySet()) {
      TableIdentifier name = entry.getKey();
      List<?> key = getKey(name, entry.getValue(), comparesHistory);
      ViewMetadata first = earlier.versions.getOrDefault(name, entry.getValue());
      if (!key.equals(getKey(name, first, comparesHistory))
          || !key.equals(getKey(name, loader.apply(name), comparesHistory))) {
        return name.toString();
      }
    }
    return null;
  }

  /** Returns these versions, and those of the views that only {@code other} has. */
  PinnedViews addMissing(PinnedViews other) {
    Map<TableIdentifier, ViewMetadata> all = new HashMap<>(other.versions);
    all.putAll(versions);
    return new PinnedViews(all, loader);
  }

  Map<String, String> encodeVersions() {
    Map<String, String> texts = new TreeMap<>();
    versions.forEach((name, view) -> texts.put(name.toString(), ViewMetadataParser.toJson(view)));
    return texts;
  }

  boolean containsAll(PinnedViews other) {
    return versions.keySet().containsAll(other.versions.keySet());
  }

  /** Returns whether the views that {@code other} has too have the same queries there. */
  boolean agreesWith(PinnedViews other) {
    return versions.keySet().stream()
        .filter(other.versions::containsKey)
        .allMatch(
            name ->
                getKey(name, versions.get(name), false)
                    .equals(getKey(name, other.versions.get(name), false)));
  }

  private static List<?> getKey(
      TableIdentifier name, @Nullable ViewMetadata view, boolean includesHistory) {
    if (view == null) {
      return List.of();
    }
    return includesHistory
        ? List.of(view.uuid(), view.currentVersionId(), view.history())
        : List.of(IcebergViews.readDefinition(name.name(), view).digestQuery());
  }
}
