package io.lineal.table.catalog;

import io.lineal.core.plan.JobPlan;
import io.lineal.core.plan.PlanScans;
import io.lineal.core.plan.StageOutput;
import io.lineal.core.plan.StagePlan;
import io.lineal.core.table.TableScan;
import io.lineal.core.table.TableTarget;
import java.util.Map;
import java.util.TreeMap;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableProperties;
import org.jspecify.annotations.Nullable;

/**
 * Some catalogs give out short-lived credentials for the files of each table. A plan has no secret,
 * only the tables' URLs, at which each process asks for credentials of its own.
 */
public final class TableCredentials {
  /** With {@link TableScan#CATALOG_URL}, the option by which a scan tells a worker where to ask. */
  private static final String DATA_OPTION = "catalog_data_location";

  private TableCredentials() {}

  /** Registers the tables of a job that another process has planned. It sends no request. */
  public static void registerPlan(JobPlan plan) {
    for (TableScan scan : PlanScans.listScans(plan)) {
      registerTable(
          scan.options().get(TableScan.CATALOG_URL),
          scan.getTableLocation(),
          scan.options().get(DATA_OPTION));
    }
    for (StagePlan stage : plan.stages()) {
      if (stage.output() instanceof StageOutput.TableWrite(TableTarget target)) {
        registerTarget(target);
      }
    }
  }

  public static void registerTarget(TableTarget target) {
    registerTable(target.catalogUrl(), target.location(), target.dataLocation());
  }

  /**
   * Returns {@code options} with those that {@link #registerPlan} needs for a scan of the table.
   */
  public static Map<String, String> addScanOptions(
      Map<String, String> options, TableMetadata table) {
    Map<String, String> result = new TreeMap<>(options);
    for (CatalogProvider provider : CatalogRegistry.listProviders()) {
      String tableUrl = provider.findCredentialsUrl(table.location());
      if (tableUrl != null) {
        result.put(TableScan.CATALOG_URL, tableUrl);
        result.put(
            DATA_OPTION, table.property(TableProperties.WRITE_DATA_LOCATION, table.location()));
      }
    }
    return result;
  }

  private static void registerTable(
      @Nullable String tableUrl, String location, @Nullable String dataLocation) {
    if (tableUrl != null) {
      CatalogRegistry.getProvider(tableUrl).registerCredentials(tableUrl, location, dataLocation);
    }
  }
}
