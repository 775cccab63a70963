package io.lineal.simulator.model;

import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import io.lineal.core.message.BatchId;
import io.lineal.core.table.JobLayout;
import io.lineal.core.table.OutputManifest;
import io.lineal.core.table.TableCommit;
import io.lineal.core.table.TableUpdate;
import io.lineal.scheduler.api.Command;
import io.lineal.simulator.check.ProducedData;
import io.lineal.simulator.check.Violation;
import io.lineal.simulator.transaction.ModelTables;
import io.lineal.transaction.JobTransactions;
import io.lineal.transaction.TransactionDirectory;
import io.lineal.transaction.TransactionRecord;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The data files, checkpoints and tables. A commit is checked at the instant at which it applies.
 */
final class ModelWarehouse implements ModelTables.Contents {
  private static final List<String> TABLE_NAMES = List.of("t0", "t1", "t2");

  final ModelTables tables = new ModelTables(this);

  /** The files and checkpoints that exist, by job id. */
  private final Map<String, Map<Object, ProducedData>> objectsByJob = new HashMap<>();

  private final World world;

  /** The files of the transactions that were unfinished when their jobs were cleaned. */
  private final Set<String> undecidedUris = new HashSet<>();

  private final Set<String> publishedUris = new HashSet<>();
  private final Set<String> cleanedJobIds = new HashSet<>();

  ModelWarehouse(World world) {
    this.world = world;
    TABLE_NAMES.stream().skip(1).forEach(tables::commitExternally);
  }

  private Map<Object, ProducedData> getObjects(String jobId) {
    return objectsByJob.computeIfAbsent(jobId, _ -> new LinkedHashMap<>());
  }

  /** Writes a data file under its URI, or a checkpoint under its segment key. */
  void writeObject(Object key, ProducedData output) {
    String jobId = output.getBatch().stage().jobId();
    getObjects(jobId).put(key, output);
    if (cleanedJobIds.contains(jobId)) {
      world.countEvent(Counter.LATE_WRITE);
    }
  }

  @Nullable ProducedData findCheckpoint(BatchId segment) {
    return getObjects(segment.stage().jobId()).get(world.getSegmentKey(segment));
  }

  private static Stream<ProducedData> streamCheckpoints(Map<Object, ProducedData> objects) {
    return objects.entrySet().stream()
        .filter(entry -> !(entry.getKey() instanceof String))
        .map(Map.Entry::getValue);
  }

  int countCheckpointTasks() {
    return objectsByJob.values().stream()
        .flatMap(ModelWarehouse::streamCheckpoints)
        .mapToInt(checkpoint -> checkpoint.getBatch().tasks().getTaskCount())
        .sum();
  }

  /** Returns the existing checkpoints that the command names. */
  List<BatchId> listCheckpoints(Command.DeleteCheckpoints command) {
    return streamCheckpoints(getObjects(command.job().jobId()))
        .map(ProducedData::getBatch)
        .filter(id -> command.executionIds().contains(id.executionId()))
        .toList();
  }

  void deleteCheckpoints(Command.DeleteCheckpoints command) {
    for (BatchId id : listCheckpoints(command)) {
      getObjects(command.job().jobId()).remove(world.getSegmentKey(id));
      world.countEvent(Counter.DELETED_CHECKPOINT);
    }
  }

  /** Deletes each checkpoint with a probability. */
  void damageCheckpoints(double probability) {
    for (Map<Object, ProducedData> objects : objectsByJob.values()) {
      objects.keySet().removeIf(key -> !(key instanceof String) && world.drawChance(probability));
    }
  }

  List<ProducedData> readFiles(String jobId, List<String> uris) {
    List<ProducedData> outputs = new ArrayList<>();
    for (String uri : uris) {
      ProducedData output = getObjects(jobId).get(uri);
      if (output == null) {
        throw new Violation("P3: published file " + uri + " does not exist");
      }
      outputs.add(output);
    }
    return outputs;
  }

  boolean hasFiles(String jobId, List<String> uris) {
    return uris.stream().allMatch(uri -> getObjects(jobId).containsKey(uri));
  }

  @Override
  public boolean hasFiles(TransactionRecord record, TableUpdate update) {
    return streamFileUris(update).allMatch(getObjects(record.job().jobId())::containsKey);
  }

  @Override
  public void publishUpdate(TransactionRecord record, TableUpdate update, TableCommit commit) {
    String jobId = record.job().jobId();
    streamFileUris(update).forEach(publishedUris::add);
    List<ProducedData> outputs =
        readFiles(
            jobId,
            ((TableUpdate.DataChange) update)
                .files().manifests().stream().map(OutputManifest::uri).toList());
    world
        .getClient(jobId)
        .checkPublication(
            outputs.getFirst().getBatch().stage().stageId(), commit.snapshotId(), outputs);
  }

  static Stream<String> streamFileUris(TableUpdate update) {
    return ((TableUpdate.DataChange) update).files().manifests().stream().map(OutputManifest::uri);
  }

  /** Takes the next version of a table, as another engine would. */
  void commitExternally(String tableName) {
    tables.commitExternally(tableName);
  }

  void commitToAllTables() {
    TABLE_NAMES.forEach(tables::commitExternally);
  }

  /** Deletes what the command's commits do not name, as the production cleaner does. */
  void cleanJob(Command.CleanJob command) {
    String jobId = command.job().status().jobId();
    world.store.injectError(jobId);
    if (world.commitFaults.isWarehouseUnmounted()) {
      throw new LinealException(ErrorCode.STORE_UNAVAILABLE, jobId);
    }
    List<String> transactionUris = command.job().transactionUris();
    JobTransactions transactions =
        new JobTransactions(world.store, transactionUris, command.job().commits(), false);
    if (world.removedProtection != RemovedProtection.CLEANUP_EVIDENCE) {
      transactions.closeTransactions();
    }
    Set<String> keptUris = new HashSet<>();
    for (String transactionUri : transactionUris) {
      TransactionRecord record = new TransactionDirectory(world.store, transactionUri).findRecord();
      for (TableUpdate update : record == null ? List.<TableUpdate>of() : record.updates()) {
        if (transactions.listCommits(update.target()).stream()
            .anyMatch(commit -> commit.recordUri().equals(transactionUri))) {
          streamFileUris(update).forEach(keptUris::add);
        } else if (transactions.listUndecidedUpdates(update.target()).contains(update)
            && world.removedProtection != RemovedProtection.UNDECIDED_FILES) {
          streamFileUris(update).forEach(keptUris::add);
          streamFileUris(update).forEach(undecidedUris::add);
        }
      }
    }
    String resultDirectory = JobLayout.getResultDirectory(command.job().rootUri(), jobId) + "/";
    for (Object key : List.copyOf(getObjects(jobId).keySet())) {
      if (!(key instanceof String uri
          && (keptUris.contains(uri)
              || (!command.deleteResult() && uri.startsWith(resultDirectory))))) {
        Violation.checkThat(!isPublished(key), "P3: cleanup deleted published file %s", key);
        getObjects(jobId).remove(key);
        world.countEvent(Counter.DELETED_FILE);
      }
    }
    cleanedJobIds.add(jobId);
    transactions.deleteAbortedTransactions(false);
  }

  private boolean isPublished(Object key) {
    return key instanceof String uri && publishedUris.contains(uri);
  }

  private boolean isUndecided(Object key) {
    return key instanceof String uri && undecidedUris.contains(uri);
  }

  /** Returns a file or checkpoint that no published or undecided snapshot names, or null. */
  @Nullable Object findStrayObject() {
    return objectsByJob.values().stream()
        .flatMap(objects -> objects.keySet().stream())
        .filter(key -> !isPublished(key) && !isUndecided(key))
        .findFirst()
        .orElse(null);
  }
}
