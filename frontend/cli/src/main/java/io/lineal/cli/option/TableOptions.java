package io.lineal.cli.option;

import io.lineal.cli.output.ReportFormat;
import io.lineal.cli.process.TerminalText;
import io.lineal.coordinator.term.OwnerLiveness;
import io.lineal.storage.Store;
import io.lineal.table.catalog.TableDefinitions;
import io.lineal.table.maintenance.TableMaintenance;
import io.lineal.table.maintenance.TableTransactions;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** Selects one Iceberg table, and the format of the report on it. */
@SuppressWarnings("NullAway.Init") // Picocli injects the fields.
public final class TableOptions {
  @Spec(Spec.Target.MIXEE)
  CommandSpec command;

  @Parameters(paramLabel = "NAME", description = "The table.")
  String name;

  @Option(
      names = "--warehouse",
      paramLabel = "DIR",
      description = "The directory of Iceberg tables; local or s3://.")
  @Nullable String warehouse;

  @Option(
      names = "--table",
      paramLabel = "NAME=PATH",
      description = "The table's location, if it is outside the warehouse.")
  List<String> tables = new ArrayList<>();

  @Option(names = "--format", defaultValue = "text", description = "text or json.")
  ReportFormat format;

  public TableMaintenance openTable(Store store) {
    return new TableMaintenance(
        store, name, Assignments.mergeValues(command, "--table", tables), warehouse);
  }

  public TableTransactions openTransactions(Store store) {
    return new TableTransactions(
        OwnerLiveness.createContext(store),
        name,
        Assignments.mergeValues(command, "--table", tables),
        warehouse);
  }

  public @Nullable String findWarehouseUri() {
    return warehouse == null ? null : TableDefinitions.normalizeWarehouse(warehouse);
  }

  /** Prints {@code report} as JSON, or else {@code text}. */
  public void printReport(Object report, String text) throws IOException {
    if (format == ReportFormat.JSON) {
      TerminalText.printJson(report);
    } else {
      System.out.print(text);
    }
  }
}
