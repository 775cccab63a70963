package io.lineal.cli.command;

import io.lineal.cli.option.TableOptions;
import io.lineal.cli.process.TerminalText;
import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import io.lineal.storage.Stores;
import io.lineal.table.maintenance.TableTransactions;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "transaction",
    description = "Inspects and resolves the unfinished transactions of a table.")
public final class TransactionCommand {
  private static final String ID_DESCRIPTION = "The transaction, as `transaction list` prints it.";

  @Command(
      name = "list",
      description = "Lists a table's unfinished transactions, and changes none.")
  void listTransactions(@Mixin TableOptions options) throws IOException {
    runAction(options, TableTransactions::listTransactions);
  }

  @Command(
      name = "force",
      description =
          "Publishes the remaining tables of a blocked transaction, although other writers have changed them.")
  void forceTransaction(
      @Mixin TableOptions options,
      @Option(names = "--id", required = true, paramLabel = "ID", description = ID_DESCRIPTION)
          String id)
      throws IOException {
    runAction(options, table -> checkState(table.forceTransaction(id), true));
  }

  @Command(
      name = "abandon",
      description = "Ends a blocked transaction without its unpublished tables.")
  void abandonTransaction(
      @Mixin TableOptions options,
      @Option(names = "--id", required = true, paramLabel = "ID", description = ID_DESCRIPTION)
          String id)
      throws IOException {
    runAction(options, table -> checkState(table.abandonTransaction(id), false));
  }

  /** Another process may have ended the transaction the other way, which is no success. */
  static List<TableTransactions.Description> checkState(
      TableTransactions.Description transaction, boolean expectsCommit) {
    if (transaction.state().equals("COMMITTED") != expectsCommit) {
      throw new LinealException(
          ErrorCode.COMMIT_CONFLICT,
          "Transaction %s is %s instead. Of its tables %s, these are published: %s"
              .formatted(
                  transaction.id(),
                  transaction.state(),
                  transaction.tables(),
                  transaction.publishedTables()));
    }
    return List.of(transaction);
  }

  private static void runAction(
      TableOptions options, Function<TableTransactions, List<TableTransactions.Description>> action)
      throws IOException {
    try (Stores store = Stores.create()) {
      List<TableTransactions.Description> transactions =
          action.apply(options.openTransactions(store));
      List<List<String>> rows = new ArrayList<>();
      rows.add(List.of("Transaction", "State", "Started", "Tables", "Published"));
      for (TableTransactions.Description transaction : transactions) {
        rows.add(
            List.of(
                transaction.id(),
                transaction.state(),
                transaction.startTime(),
                String.join(", ", transaction.tables()),
                String.join(", ", transaction.publishedTables())));
      }
      options.printReport(transactions, TerminalText.formatTable(rows));
    }
  }
}
