package io.lineal.planner.analyzer.query;

import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import io.lineal.core.table.Catalog;
import io.lineal.core.table.TableVersion;
import io.lineal.planner.parser.SqlErrors;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import org.apache.calcite.sql.SqlIdentifier;
import org.jspecify.annotations.Nullable;

/** The catalog's tables as a script first saw them, by {@link Dependency#getPinKey}. */
final class ScriptTables {
  private final Catalog catalog;
  private final Map<String, Optional<Catalog.Table>> tables = new HashMap<>();

  /** The reads that the catalog has permitted since the last write. */
  private final Set<Dependency> checkedReads = new HashSet<>();

  /** The first spelling of each table's name. */
  private final Map<String, SqlIdentifier> namesByKey = new HashMap<>();

  private final Set<String> checkedSpellings = new HashSet<>();

  ScriptTables(Catalog catalog) {
    this.catalog = catalog;
  }

  List<Catalog.Table> listTables() {
    return tables.values().stream().flatMap(Optional::stream).toList();
  }

  /** Does not ask the catalog. */
  Catalog.@Nullable Table findPinnedTable(SqlIdentifier name) {
    return tables.getOrDefault(Dependency.getPinKey(name), Optional.empty()).orElse(null);
  }

  void recordName(SqlIdentifier name) {
    namesByKey.putIfAbsent(Dependency.getPinKey(name), name);
  }

  void unpinTable(String tableKey) {
    tables.keySet().removeIf(key -> Dependency.isOfTable(key, tableKey));
    forgetCheckedReads();
  }

  void forgetCheckedReads() {
    checkedReads.clear();
  }

  /** The name of {@code read} must have been recorded. */
  void checkRead(Dependency read) {
    if (!checkedReads.contains(read)) {
      pinTable(Objects.requireNonNull(namesByKey.get(read.key())), read.version());
    }
  }

  boolean isStored(SqlIdentifier name) {
    try {
      return findStoredTable(name).isPresent();
    } catch (LinealException e) {
      // The catalog throws for a table whose defined path has nothing.
      if (!e.provesState(ErrorCode.TABLE_NOT_FOUND)) {
        throw e;
      }
      recordName(name);
      tables.put(Dependency.getPinKey(name), Optional.empty());
      return false;
    }
  }

  Optional<Catalog.Table> findStoredTable(SqlIdentifier name) {
    checkSpelling(name);
    return tables.computeIfAbsent(
        Dependency.getPinKey(name), _ -> Optional.ofNullable(pinTable(name, null)));
  }

  /** Keys ignore letter case, whereas a catalog can have a table for each spelling. */
  void checkSpelling(SqlIdentifier name) {
    String text = String.join(".", name.names);
    if (checkedSpellings.add(text)) {
      SqlErrors.callAt(
          name,
          () -> {
            catalog.checkSpelling(text);
            return text;
          });
    }
  }

  Catalog.@Nullable Table pinTable(SqlIdentifier name, @Nullable TableVersion version) {
    Optional<Catalog.Table> table =
        SqlErrors.callAt(
            name,
            () ->
                Optional.<Catalog.Table>ofNullable(
                    catalog.findTable(String.join(".", name.names), version)));
    recordName(name);
    checkedReads.add(new Dependency(Dependency.getPinKey(name), false, version));
    return table.orElse(null);
  }
}
