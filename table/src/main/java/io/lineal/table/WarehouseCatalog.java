package io.lineal.table;

import io.lineal.core.plan.Settings;
import io.lineal.core.table.Catalog;
import io.lineal.core.table.TableTarget;
import io.lineal.core.type.Field;
import io.lineal.storage.Store;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Resolves a table name to its definition, or else to a directory of the warehouse. */
public final class WarehouseCatalog implements Catalog {
  /** Creates the catalog of one job; {@code definitions} maps NAME to PATH[?options]. */
  public WarehouseCatalog(
      Store store,
      Map<String, String> definitions,
      @Nullable String warehouse,
      Settings settings) {}

  @Override
  public @Nullable Table findTable(String name, @Nullable Long snapshotId) {
    throw new UnsupportedOperationException();
  }

  @Override
  public TableTarget planWrite(
      String name,
      TableTarget.WriteMode mode,
      List<Field> querySchema,
      @Nullable List<String> partitionColumns,
      boolean readByJob) {
    throw new UnsupportedOperationException();
  }
}
