package io.lineal.cli.command;

import io.lineal.cli.launch.KilledRuns;
import io.lineal.cli.option.Converters;
import io.lineal.cli.option.TableOptions;
import io.lineal.cli.process.TerminalText;
import io.lineal.coordinator.standalone.OpenCommits;
import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import io.lineal.storage.Stores;
import io.lineal.table.iceberg.MarkerProperties;
import io.lineal.table.maintenance.SnapshotInfo;
import io.lineal.table.maintenance.TableMaintenance;
import io.lineal.table.maintenance.TableTransactions;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(name = "table", description = "Inspects and maintains Iceberg tables.")
public final class TableCommand {
  @Command(
      name = "history",
      description =
          "Resolves the commits of killed standalone runs, and lists a table's snapshots, oldest first.")
  void listHistory(
      @Mixin TableOptions options,
      @Option(
              names = "--scratch-directory",
              paramLabel = "DIR",
              description =
                  "That of the killed run, which has its log there with a REST catalog or without --warehouse.")
          @Nullable Path scratchRoot)
      throws IOException, InterruptedException {
    List<String> openRunUris = KilledRuns.resolveRuns(options.findWarehouseUri(), scratchRoot);
    try (Stores store = Stores.create()) {
      TableMaintenance table = options.openTable(store);
      List<OpenCommits.OpenCommit> openCommits =
          KilledRuns.awaitOpenCommits(store, openRunUris, table::isTarget);
      recoverTransactions(options.openTransactions(store));
      List<SnapshotInfo> snapshots = listSnapshots(table, openRunUris);
      List<List<String>> rows =
          new ArrayList<>(
              List.of(
                  List.of(
                      "Snapshot",
                      "Committed",
                      "Operation",
                      "Added rows",
                      "Total rows",
                      "Job",
                      "Current")));
      snapshots.stream().map(TableCommand::formatSnapshot).forEach(rows::add);
      options.printReport(snapshots, TerminalText.formatTable(rows));
      for (OpenCommits.OpenCommit commit : openCommits) {
        if (snapshots.stream()
            .noneMatch(
                listed ->
                    commit
                        .transactionId()
                        .equals(listed.summary().get(MarkerProperties.SUMMARY_PROPERTY)))) {
          throw new LinealException(
              ErrorCode.OUTCOME_UNKNOWN,
              "One of the standalone runs %s may still commit transaction %s. Repeat the command when they have ended, or 5 minutes after one was killed on another machine"
                  .formatted(openRunUris, commit.transactionId()));
        }
      }
    }
  }

  @Command(
      name = "expire",
      description = "Removes old snapshots and deletes the files that only they name.")
  void expireSnapshots(
      @Mixin TableOptions options,
      @Option(
              names = "--older-than",
              paramLabel = "DURATION",
              converter = Converters.Age.class,
              description =
                  "The least age of an expired snapshot; exceed the longest job that reads the table. The default is the table property history.expire.max-snapshot-age-ms, or else 7d.")
          @Nullable Duration age,
      @Option(
              names = "--retain-last",
              paramLabel = "N",
              description =
                  "The number of newest snapshots to keep at any age. The default is the table property history.expire.min-snapshots-to-keep, or else 1.")
          @Nullable Integer retainedCount)
      throws IOException {
    try (Stores store = Stores.create()) {
      TableMaintenance.Expiry expiry =
          options
              .openTable(store)
              .expireSnapshots(age == null ? null : Instant.now().minus(age), retainedCount);
      options.printReport(
          expiry,
          "Expired %s snapshots and deleted %s files.%n"
              .formatted(expiry.snapshotIds().size(), expiry.fileCount()));
    }
  }

  /** A user who may only read, or who inspects a blocked table, still gets the history. */
  private static void recoverTransactions(TableTransactions transactions) {
    try {
      transactions.recoverTransactions();
    } catch (LinealException e) {
      if (e.getCode() != ErrorCode.TABLE_NOT_FOUND) {
        System.err.println("Cannot finish the table's transactions: " + e.getMessage());
      }
    }
  }

  /** The creation of a table cannot be revoked, so the recovery of a killed run publishes it. */
  private static List<SnapshotInfo> listSnapshots(
      TableMaintenance table, List<String> openRunUris) {
    try {
      return table.listHistory();
    } catch (LinealException e) {
      if (e.getCode() != ErrorCode.TABLE_NOT_FOUND || openRunUris.isEmpty()) {
        throw e;
      }
      throw new LinealException(
          ErrorCode.OUTCOME_UNKNOWN,
          "%s, but the standalone runs %s may still create it. Repeat the command when they have ended, or 5 minutes after one was killed on another machine"
              .formatted(e.getMessage(), openRunUris),
          e);
    }
  }

  private static List<String> formatSnapshot(SnapshotInfo snapshot) {
    return List.of(
        Long.toString(snapshot.snapshotId()),
        Instant.ofEpochMilli(snapshot.commitTimeMillis()).toString(),
        Objects.requireNonNullElse(snapshot.operation(), ""),
        snapshot.summary().getOrDefault("added-records", "0"),
        snapshot.summary().getOrDefault("total-records", ""),
        snapshot.summary().getOrDefault(MarkerProperties.JOB_ID_PROPERTY, ""),
        snapshot.current() ? "yes" : "");
  }
}
