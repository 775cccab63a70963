package io.lineal.table.catalog;

import com.google.common.base.Splitter;
import com.google.common.primitives.Ints;
import com.google.common.primitives.Longs;
import io.lineal.core.table.CatalogChange;
import java.util.List;
import java.util.Objects;
import org.apache.iceberg.view.ViewMetadata;
import org.jspecify.annotations.Nullable;

/**
 * The version of a backup from which a restore has created a REST view. The catalog gives the new
 * view another UUID, version id and time, whereas pending jobs and tables refer to the former ones.
 *
 * @param definitionTimeMillis of the view's first version; null if that has its input columns
 */
public record ViewOrigin(String uuid, int versionId, @Nullable Long definitionTimeMillis) {
  static final String PROPERTY = "lineal.restored-version";

  static @Nullable ViewOrigin findOrigin(ViewMetadata view) {
    List<String> parts = Splitter.on(',').splitToList(view.properties().getOrDefault(PROPERTY, ""));
    // The UUID becomes a part of a path.
    Integer versionId =
        parts.size() == 3 && parts.getFirst().matches("[\\w-]+")
            ? Ints.tryParse(parts.get(1))
            : null;
    return versionId == null
        ? null
        : new ViewOrigin(parts.getFirst(), versionId, Longs.tryParse(parts.getLast()));
  }

  /** Returns the current version of {@code view}, whose ids continue those of its origin. */
  public static CatalogChange.ViewVersion getVersion(ViewMetadata view) {
    ViewOrigin origin = findOrigin(view);
    return origin == null
        ? new CatalogChange.ViewVersion(view.uuid(), view.currentVersionId())
        : new CatalogChange.ViewVersion(
            origin.uuid(), origin.versionId() + view.currentVersionId() - 1);
  }

  String formatProperty() {
    return uuid + "," + versionId + "," + Objects.toString(definitionTimeMillis, "");
  }
}
