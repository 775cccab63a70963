package io.lineal.coordinator.commit;

import io.lineal.coordinator.common.StateLayout;
import io.lineal.coordinator.history.RestoredJobs;
import io.lineal.coordinator.term.HeapExhaustionGuard;
import io.lineal.coordinator.term.JobLogger;
import io.lineal.core.column.Column;
import io.lineal.core.column.JavaValues;
import io.lineal.core.column.Page;
import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import io.lineal.core.expression.Expression;
import io.lineal.core.file.DataFile;
import io.lineal.core.table.CatalogUpdate;
import io.lineal.core.table.JobLayout;
import io.lineal.core.table.OutputFiles;
import io.lineal.core.table.SnapshotEffects;
import io.lineal.core.table.TableCommit;
import io.lineal.core.table.TableTarget;
import io.lineal.core.task.ExecutionId;
import io.lineal.core.task.MemoryBudget;
import io.lineal.format.DataFileWriter;
import io.lineal.scheduler.api.Command;
import io.lineal.scheduler.api.Event;
import io.lineal.storage.ObjectPlacement;
import io.lineal.storage.Store;
import io.lineal.storage.file.VolumeGuard;
import io.lineal.table.catalog.CatalogClient;
import io.lineal.table.catalog.CatalogRegistry;
import io.lineal.table.commit.CatalogUpdater;
import io.lineal.table.commit.IcebergCatalog;
import io.lineal.table.expiry.DeletedFiles;
import io.lineal.table.export.ExportPublisher;
import io.lineal.table.maintenance.DecidedExports;
import io.lineal.table.maintenance.TableMaintenance;
import io.lineal.transaction.CommitBlockedException;
import io.lineal.transaction.LoadedTable;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Carries out the scheduler's commands for what follows a job's last commit. Every call blocks. */
record CatalogTasks(
    Store store,
    StateLayout layout,
    boolean isCommitInterrupted,
    CommitTimeouts timeouts,
    CatalogProgress progress,
    Runnable leadershipCheck,
    Runnable changeListener,
    ViewTransactions.Runner viewTransaction,
    boolean isFirstAttempt) {
  private static final long RESULT_BUFFER_BYTES = 1 << 20;

  Event updateCatalog(Command.UpdateCatalog command) {
    String jobId = command.job().jobId();
    CatalogUpdate update = getUpdate(command);
    try {
      Runnable progressListener = progress.startAttempt(jobId);
      Store jobStore = new VolumeGuard(store).guardVolumes(command.job().plan().volumes());
      if (!isFirstAttempt) {
        checkNotUndone(jobStore, command);
      }
      List<LinealException> exportFailures = new ArrayList<>();
      Map<String, DeletedFiles> deletions =
          update.exportUris().isEmpty() && update.expiredTableNames().isEmpty()
              ? Map.of()
              : new HeapExhaustionGuard(store, getProgressDirectory(command) + "-full-heap")
                  .runStep(
                      String.join(", ", update.describeChanges()),
                      () -> {
                        exportFailures.addAll(publishExports(jobStore, command, progressListener));
                        return deleteExpiredFiles(jobStore, command, progressListener);
                      });
      if (!update.exportUris().isEmpty()) {
        changeListener.run();
      }
      Map.Entry<Integer, String> lastTransaction = command.job().listTransactionUris().lastEntry();
      if (update.warehouse() != null
          && (isFirstAttempt
              || lastTransaction == null
              || !hasMarker(lastTransaction.getValue()))) {
        CatalogClient client = CatalogRegistry.openCatalog(jobStore, update.warehouse());
        CatalogUpdater updater =
            new CatalogUpdater(
                client,
                store,
                layout.getCatalogRequestDirectory(),
                jobId,
                command.commits(),
                leadershipCheck);
        viewTransaction.runChanges(
            client,
            () ->
                updater.applyChanges(
                    update.changes(),
                    getProgressDirectory(command),
                    isFirstAttempt,
                    changeListener,
                    progressListener));
      }
      if (!exportFailures.isEmpty()) {
        throw exportFailures.getFirst();
      }
      if (lastTransaction != null && !update.describeChanges().isEmpty()) {
        writeMarker(jobId, lastTransaction.getValue());
      }
      timeouts.removeJob(jobId);
      return new Event.CatalogUpdateFinished(
          jobId, command.requestId(), null, "", writeResult(command, deletions));
    } catch (RuntimeException e) {
      JobLogger.logFailure(jobId, "catalog update", e);
      ErrorCode code =
          e instanceof LinealException failure ? failure.getCode() : ErrorCode.INTERNAL;
      if (e instanceof CommitBlockedException && code != ErrorCode.NOT_LEADER) {
        code =
            timeouts.recordFailure(jobId, code)
                ? ErrorCode.OUTCOME_UNKNOWN
                : ErrorCode.STORE_UNAVAILABLE;
      }
      return new Event.CatalogUpdateFinished(
          jobId,
          command.requestId(),
          code == ErrorCode.NOT_LEADER ? ErrorCode.STORE_UNAVAILABLE : code,
          String.valueOf(e.getMessage()),
          List.of());
    }
  }

  /** A stop does not end a job whose last transaction turns out to be committed. */
  private void checkNotUndone(Store jobStore, Command.UpdateCatalog command) {
    if (new RestoredJobs(store, layout).hasMark(command.job().jobId())
        || command.job().listTargets().stream()
            .anyMatch(target -> hasLostCommit(jobStore, command, target))) {
      throw new LinealException(ErrorCode.COMMIT_CONFLICT, RestoredJobs.MESSAGE);
    }
  }

  /** The warehouse's counter does not show the restore of a single table. */
  private static boolean hasLostCommit(
      Store jobStore, Command.UpdateCatalog command, TableTarget target) {
    try {
      LoadedTable table = new IcebergCatalog(jobStore).loadTable(target);
      return table.exists()
          && command.commits().stream()
              .filter(commit -> commit.isTo(target))
              .filter(commit -> Objects.equals(commit.tableUuid(), table.findUuid()))
              .anyMatch(table::hasLostCommit);
    } catch (LinealException e) {
      // A catalog may deny access to a name that the job has already dropped or renamed.
      JobLogger.logFailure(command.job().jobId(), "check of table " + target.name(), e);
      return false;
    }
  }

  /** A restored log can lack the end of a job whose changes later jobs have undone. */
  private boolean hasMarker(String transactionUri) {
    try {
      return store.findObject(JobLayout.getCatalogMarkerUri(transactionUri)) != null;
    } catch (LinealException e) {
      if (e.getCode() == ErrorCode.STORE_UNAVAILABLE) {
        throw e;
      }
      // See writeMarker.
      return false;
    }
  }

  /** Cleanup deletes it with the job's checkpoints. */
  private String getProgressDirectory(Command.UpdateCatalog command) {
    List<String> directoryUris =
        JobLayout.listCheckpointDirectories(command.job().rootUri(), command.job().jobId());
    return ObjectPlacement.selectDirectories(store, directoryUris).getFirst()
        + JobLayout.CATALOG_PROGRESS;
  }

  /**
   * The marker only matters if the log is lost or restored. It is in a table's directory, for which
   * a catalog vends no credentials after the table's drop or rename.
   */
  private void writeMarker(String jobId, String transactionUri) {
    try {
      new DecidedExports(store).writeCatalogMarker(transactionUri);
    } catch (LinealException e) {
      if (e.getCode() == ErrorCode.STORE_UNAVAILABLE) {
        throw e;
      }
      JobLogger.logFailure(jobId, "marker of the catalog update", e);
    }
  }

  /**
   * Returns the permanent failures. Cleanup repeats an export but no other step, so they must not
   * keep the job from its renames.
   */
  private List<LinealException> publishExports(
      Store jobStore, Command.UpdateCatalog command, Runnable progressListener) {
    List<LinealException> failures = new ArrayList<>();
    for (TableTarget target :
        new DecidedExports(jobStore).filterExports(command.job().listTargets())) {
      try {
        // After an interruption, days can have passed since the decision.
        String interruptedUri =
            isFirstAttempt && !isCommitInterrupted
                ? null
                : command.job().listTransactionUris().lastEntry().getValue();
        new ExportPublisher(jobStore, target, progressListener, interruptedUri)
            .publishExportSerially();
      } catch (LinealException e) {
        if (e.getCode() == ErrorCode.STORE_UNAVAILABLE || e instanceof CommitBlockedException) {
          throw e;
        }
        failures.add(e);
      }
    }
    return failures;
  }

  private Map<String, DeletedFiles> deleteExpiredFiles(
      Store jobStore, Command.UpdateCatalog command, Runnable progressListener) {
    Map<String, DeletedFiles> deletions = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);
    for (TableTarget target : command.job().listTargets()) {
      if (getUpdate(command).expiredTableNames().stream()
          .anyMatch(target.name()::equalsIgnoreCase)) {
        deletions.computeIfAbsent(
            target.name(), _ -> deleteTableFiles(jobStore, command, target, progressListener));
      }
    }
    return deletions;
  }

  private DeletedFiles deleteTableFiles(
      Store jobStore,
      Command.UpdateCatalog command,
      TableTarget target,
      Runnable progressListener) {
    try {
      return new TableMaintenance(jobStore, target).deleteExpiredFiles(progressListener);
    } catch (LinealException e) {
      // An earlier attempt may have renamed the table, or a later job may have dropped it.
      if (!isFirstAttempt
          && e.getCode() == ErrorCode.TABLE_NOT_FOUND
          && command.commits().stream()
              .filter(commit -> commit.isTo(target))
              .anyMatch(new IcebergCatalog(jobStore).loadTable(target)::isRemovedAfter)) {
        return DeletedFiles.NONE;
      }
      throw e;
    }
  }

  private List<DataFile> writeResult(
      Command.UpdateCatalog command, Map<String, DeletedFiles> deletions) {
    CatalogUpdate.ProcedureResult result = getUpdate(command).result();
    List<@Nullable String> row =
        result == null ? List.of() : findRow(result, command.commits(), deletions);
    if (result == null || row.size() != result.fields().size()) {
      return List.of();
    }
    Column[] columns = new Column[row.size()];
    Arrays.setAll(
        columns,
        i ->
            JavaValues.createColumn(
                new Expression.Literal(row.get(i), result.fields().get(i).type())));
    try (DataFileWriter writer =
        DataFileWriter.createForResult(
            store,
            result.fields(),
            JobLayout.getResultDirectory(command.job().rootUri(), command.job().jobId()),
            new ExecutionId(0, 0),
            new MemoryBudget(RESULT_BUFFER_BYTES))) {
      writer.addPage(new Page(1, columns), null);
      return OutputFiles.createForResult(writer.finish()).resultFiles();
    }
  }

  /** Returns no values if a later DROP TABLE has discarded the procedure. */
  private static List<@Nullable String> findRow(
      CatalogUpdate.ProcedureResult result,
      List<TableCommit> commits,
      Map<String, DeletedFiles> deletions) {
    if (result.countsDeletions()) {
      DeletedFiles files = deletions.get(result.tableName());
      return files == null ? List.of() : files.formatRow();
    }
    return commits.reversed().stream()
        .filter(commit -> commit.tableName().equalsIgnoreCase(result.tableName()))
        .flatMap(commit -> Stream.ofNullable(commit.effects()))
        .map(SnapshotEffects::result)
        .filter(row -> !row.isEmpty())
        .findFirst()
        .orElse(List.of());
  }

  static CatalogUpdate getUpdate(Command.UpdateCatalog command) {
    return Objects.requireNonNull(command.job().plan().catalogUpdate());
  }
}
