package io.lineal.table.catalog.directory;

import io.lineal.table.catalog.CatalogNames;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Makes {@code t} and {@code default.t} one table or view. Spark's session catalog stores it as
 * {@code WAREHOUSE/t}, and Iceberg's hadoop catalog as {@code WAREHOUSE/default/t}. So both names
 * lead to the one that exists, and a new one is stored as its job first spells it. If another
 * engine has created both, each name leads to its own.
 */
final class DefaultNamespace {
  private static final String NAME = "default";

  private final Predicate<List<String>> hasRelation;

  /** The selected namespace by the key of the last part; empty if both relations exist. */
  private final Map<String, Optional<List<String>>> namespacesByKey = new HashMap<>();

  /** {@code hasRelation} tests whether a table or view has an identifier, in any letter case. */
  DefaultNamespace(Predicate<List<String>> hasRelation) {
    this.hasRelation = hasRelation;
  }

  /** Returns the other spelling of {@code parts}, or null if it is in another namespace. */
  static @Nullable List<String> findAlias(List<String> parts) {
    List<String> levels = findNamespaceAlias(parts.subList(0, parts.size() - 1));
    return levels == null
        ? null
        : Stream.concat(levels.stream(), Stream.of(parts.getLast())).toList();
  }

  static @Nullable List<String> findNamespaceAlias(List<String> levels) {
    if (levels.isEmpty()) {
      return List.of(NAME);
    }
    return levels.size() == 1 && levels.getFirst().equalsIgnoreCase(NAME) ? List.of() : null;
  }

  List<String> resolveAlias(List<String> parts) {
    List<String> alias = findAlias(parts);
    if (alias == null) {
      return parts;
    }
    return namespacesByKey
        .computeIfAbsent(
            CatalogNames.createKey(List.of(parts.getLast())), _ -> selectNamespace(parts, alias))
        .map(levels -> Stream.concat(levels.stream(), Stream.of(parts.getLast())).toList())
        .orElse(parts);
  }

  private Optional<List<String>> selectNamespace(List<String> parts, List<String> alias) {
    if (!hasRelation.test(alias)) {
      return Optional.of(parts.subList(0, parts.size() - 1));
    }
    return hasRelation.test(parts)
        ? Optional.empty()
        : Optional.of(alias.subList(0, alias.size() - 1));
  }
}
