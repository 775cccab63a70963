package io.lineal.simulator.model;

import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import io.lineal.core.message.BatchId;
import io.lineal.core.table.CommitIntent;
import io.lineal.core.table.DataFile;
import io.lineal.core.table.JobLayout;
import io.lineal.core.table.TableCommit;
import io.lineal.core.table.TableTarget;
import io.lineal.scheduler.api.Command;
import io.lineal.simulator.check.BatchOutput;
import io.lineal.simulator.check.Violation;
import io.lineal.storage.ConditionalWrites;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The data files, checkpoints and table versions in the store. A version is a numbered object, as
 * in an Iceberg directory, and is checked at the instant of its creation.
 */
final class Warehouse {
  private record Snapshot(
      String jobId, int stageId, String location, String key, List<DataFile> files) {}

  private static final String TABLE_DIRECTORY = "file:///tables/";

  /** The files and checkpoints that exist, by job id. */
  private final Map<String, Map<Object, BatchOutput>> objectsByJob = new HashMap<>();

  private final World world;
  private final Map<Long, Snapshot> preparedSnapshots = new HashMap<>();
  private final Set<Long> publishedIds = new LinkedHashSet<>();

  /** The latest version whose files were rewritten, by table location. */
  private final Map<String, Integer> compactedVersions = new HashMap<>();

  /** The keys of the versions of which compaction and expiry have left no trace. */
  private final Set<String> erasedKeys = new HashSet<>();

  /** The commits with which jobs have ended undecided. */
  private final Set<Long> undecidedIds = new HashSet<>();

  private final Set<String> publishedUris = new HashSet<>();
  private final Set<String> cleanedJobIds = new HashSet<>();

  Warehouse(World world) {
    this.world = world;
  }

  private Map<Object, BatchOutput> getObjects(String jobId) {
    return objectsByJob.computeIfAbsent(jobId, _ -> new LinkedHashMap<>());
  }

  /** Writes a data file under its URI, or a checkpoint under its segment key. */
  void writeObject(Object key, BatchOutput output) {
    String jobId = output.getBatch().stage().jobId();
    getObjects(jobId).put(key, output);
    if (cleanedJobIds.contains(jobId)) {
      world.countEvent(Counter.LATE_WRITE);
    }
  }

  @Nullable BatchOutput findCheckpoint(BatchId segment) {
    return getObjects(segment.stage().jobId()).get(world.getSegmentKey(segment));
  }

  /** Deletes each checkpoint with a probability. */
  void damageCheckpoints(double probability) {
    for (Map<Object, BatchOutput> objects : objectsByJob.values()) {
      objects.keySet().removeIf(key -> !(key instanceof String) && world.drawChance(probability));
    }
  }

  List<BatchOutput> readFiles(String jobId, List<DataFile> files) {
    List<BatchOutput> outputs = new ArrayList<>();
    for (DataFile file : files) {
      BatchOutput output = getObjects(jobId).get(file.uri());
      if (output == null) {
        throw new Violation("P3: published file " + file.uri() + " does not exist");
      }
      outputs.add(output);
    }
    return outputs;
  }

  CommitIntent prepareCommit(Command.PrepareCommit command) {
    long snapshotId = world.allocateId();
    String location = command.target().location();
    preparedSnapshots.put(
        snapshotId,
        new Snapshot(
            command.job().jobId(),
            command.stageId(),
            location,
            getNextVersionUri(location),
            command.files()));
    return new CommitIntent(
        new TableCommit(command.target().name(), snapshotId, command.files().size(), "", false),
        getNextVersionUri(location),
        Long.toString(snapshotId).getBytes(StandardCharsets.UTF_8));
  }

  private String getNextVersionUri(String location) {
    return location + "/v" + (getVersion(location) + 1);
  }

  private int getVersion(String location) {
    return world.store.getObjects().listObjects(location).size();
  }

  private Snapshot getSnapshot(long snapshotId) {
    return Objects.requireNonNull(preparedSnapshots.get(snapshotId));
  }

  /** Returns the intent that adopts the job's first commit to the table that its log lacks. */
  @Nullable CommitIntent findUnloggedCommit(
      String jobId, TableTarget target, List<TableCommit> loggedCommits) {
    if (!world.commitFaults.hasStaleLog()
        || world.removedProtection == RemovedProtection.COMMIT_ADOPTION) {
      return null;
    }
    for (long id : publishedIds) {
      Snapshot snapshot = getSnapshot(id);
      if (snapshot.jobId().equals(jobId)
          && snapshot.location().equals(target.location())
          && loggedCommits.stream().noneMatch(commit -> commit.snapshotId() == id)) {
        return new CommitIntent(
            new TableCommit(target.name(), id, snapshot.files().size(), "", false, null, 0, true),
            snapshot.key(),
            new byte[0]);
      }
    }
    return null;
  }

  boolean hasFiles(String jobId, List<DataFile> files) {
    return files.stream().allMatch(file -> getObjects(jobId).containsKey(file.uri()));
  }

  boolean hasFiles(CommitIntent intent) {
    Snapshot snapshot = getSnapshot(intent.commit().snapshotId());
    return hasFiles(snapshot.jobId(), snapshot.files());
  }

  /** Returns whether some commit has taken the intent's version. */
  boolean isDecided(CommitIntent intent) {
    return !isOpen(intent.commit().snapshotId());
  }

  private boolean isOpen(long snapshotId) {
    return world.store.getObjects().findObject(getSnapshot(snapshotId).key()) == null;
  }

  boolean isPublished(TableCommit commit) {
    return publishedIds.contains(commit.snapshotId());
  }

  boolean isErased(CommitIntent intent) {
    return erasedKeys.contains(intent.key());
  }

  /** Takes the intent's version if it is free, and returns whether the intent has it. */
  boolean revokeCommit(CommitIntent intent) {
    world.store.getObjects().putIfAbsent(intent.key(), new byte[0]);
    return isPublished(intent.commit());
  }

  void compactTable(String tableName) {
    commitExternally(tableName);
    compactedVersions.put(TABLE_DIRECTORY + tableName, getVersion(TABLE_DIRECTORY + tableName));
  }

  /** The files of a commit identify it until they have been rewritten too. */
  void expireSnapshots(String tableName) {
    commitExternally(tableName);
    String location = TABLE_DIRECTORY + tableName;
    for (int version = 1; version < compactedVersions.getOrDefault(location, 0); version++) {
      erasedKeys.add(location + "/v" + version);
    }
  }

  void recordUndecidedCommit(TableCommit commit) {
    undecidedIds.add(commit.snapshotId());
  }

  boolean publishCommit(CommitIntent intent) {
    return world.removedProtection == RemovedProtection.COMMIT_READ_BACK
        ? world.store.putIfAbsent(intent.key(), intent.content())
        : ConditionalWrites.claimKey(world.store, intent.key(), intent.content());
  }

  /** Takes the next version of a table, as another engine would. */
  void commitExternally(String tableName) {
    world
        .store
        .getObjects()
        .putIfAbsent(getNextVersionUri(TABLE_DIRECTORY + tableName), new byte[0]);
  }

  void checkPublication(byte[] content) {
    long snapshotId = Long.parseLong(new String(content, StandardCharsets.UTF_8));
    Snapshot snapshot = getSnapshot(snapshotId);
    publishedIds.add(snapshotId);
    snapshot.files().forEach(file -> publishedUris.add(file.uri()));
    world
        .getClient(snapshot.jobId())
        .checkPublication(
            snapshot.stageId(), snapshotId, readFiles(snapshot.jobId(), snapshot.files()));
  }

  /** Deletes what the command's commits do not name, as the production cleaner does. */
  void cleanJob(Command.CleanJob command) {
    String jobId = command.job().status().jobId();
    world.store.injectError(jobId);
    if (world.commitFaults.isWarehouseUnmounted()) {
      throw new LinealException(ErrorCode.STORE_UNAVAILABLE, jobId);
    }
    List<Long> keptIds = new ArrayList<>();
    command.job().commits().forEach(commit -> keptIds.add(commit.snapshotId()));
    TableCommit undecided = command.job().undecidedCommit();
    if (undecided != null
        && world.removedProtection != RemovedProtection.UNDECIDED_FILES
        && (isOpen(undecided.snapshotId()) || isPublished(undecided))) {
      keptIds.add(undecided.snapshotId());
    }
    if (world.commitFaults.hasStaleLog()
        && world.removedProtection != RemovedProtection.CLEANUP_EVIDENCE) {
      keptIds.addAll(publishedIds);
    }
    Set<String> keptUris = new HashSet<>();
    keptIds.forEach(id -> getSnapshot(id).files().forEach(file -> keptUris.add(file.uri())));
    String resultDirectory = JobLayout.getResultDirectory(command.job().rootUri(), jobId) + "/";
    for (Object key : List.copyOf(getObjects(jobId).keySet())) {
      if (!(key instanceof String uri
          && (keptUris.contains(uri)
              || (!command.deleteResult() && uri.startsWith(resultDirectory))))) {
        Violation.checkThat(!isPublished(key), "P3: cleanup deleted published file %s", key);
        Violation.checkThat(
            world.commitFaults.hasStaleLog() || !isUndecided(key),
            "Invariant 6: cleanup deleted %s, whose commit can still apply",
            key);
        getObjects(jobId).remove(key);
        world.countEvent(Counter.DELETED_FILE);
      }
    }
    cleanedJobIds.add(jobId);
  }

  private boolean isPublished(Object key) {
    return key instanceof String uri && publishedUris.contains(uri);
  }

  private boolean isUndecided(Object key) {
    return undecidedIds.stream()
        .filter(this::isOpen)
        .flatMap(id -> getSnapshot(id).files().stream())
        .anyMatch(file -> file.uri().equals(key));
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
