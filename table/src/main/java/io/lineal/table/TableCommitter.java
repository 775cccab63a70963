package io.lineal.table;

import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import io.lineal.core.plan.Expression;
import io.lineal.core.table.CommitIntent;
import io.lineal.core.table.DataFile;
import io.lineal.core.table.JobLayout;
import io.lineal.core.table.TableCommit;
import io.lineal.core.table.TableLayout;
import io.lineal.core.table.TableTarget;
import io.lineal.core.type.DataType;
import io.lineal.core.type.Field;
import io.lineal.storage.MemoryStore;
import io.lineal.storage.ObjectChangedException;
import io.lineal.storage.Store;
import io.lineal.storage.Uris;
import io.lineal.table.commit.ConsistencyRecord;
import io.lineal.table.commit.RecordCopies;
import io.lineal.table.commit.SnapshotWriter;
import io.lineal.table.iceberg.CommitBlockedException;
import io.lineal.table.iceberg.CommitBlockedException.Evidence;
import io.lineal.table.iceberg.CommitOutcome;
import io.lineal.table.iceberg.CommitRefusedException;
import io.lineal.table.iceberg.DirectoryCatalog;
import io.lineal.table.iceberg.IcebergErrors;
import io.lineal.table.iceberg.Manifests;
import io.lineal.table.iceberg.MetadataCatalog;
import io.lineal.table.iceberg.RestCatalog;
import java.nio.ByteBuffer;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.WeakHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.apache.iceberg.TableMetadata;
import org.jspecify.annotations.Nullable;

/**
 * Publishes staged files as Iceberg snapshots. Thread-safe; every call blocks. See
 * journal/commit-protocol.md.
 */
public final class TableCommitter {
  private static final AtomicBoolean PRELOADED = new AtomicBoolean();

  private final Store store;

  /**
   * The intents that this object prepared and of which no copy can be in flight, with whether a
   * copy was sent and rejected. Losing an entry is safe. Another leader may have sent a copy too,
   * but this one then cannot log its conclusion.
   */
  private final Map<TableCommit, Boolean> rejectionsByCommit =
      Collections.synchronizedMap(new WeakHashMap<>());

  /** The commits that no earlier leader can have sent. Losing an entry is safe. */
  private final Set<TableCommit> ownCommits =
      Collections.synchronizedSet(Collections.newSetFromMap(new WeakHashMap<>()));

  private final Set<TableCommit> retainedCommits =
      Collections.synchronizedSet(Collections.newSetFromMap(new WeakHashMap<>()));

  public TableCommitter(Store store) {
    this.store = store;
  }

  /** Loads the classes of a commit by committing to a table in memory. Call it while a job runs. */
  public static void preloadClasses() {
    if (PRELOADED.getAndSet(true)) {
      return;
    }
    Store store = new MemoryStore();
    TableTarget target =
        new TableTarget(
            "preload",
            TableTarget.WriteMode.OVERWRITE,
            "file:///preload",
            new TableLayout(List.of(new Field("id", DataType.BIGINT)), Map.of("id", 1), List.of()));
    Expression.Literal bound = new Expression.Literal("0", DataType.BIGINT);
    DataFile file =
        new DataFile(
            JobLayout.getDataDirectory(target, "preload") + "/0.parquet",
            0,
            1,
            0,
            List.of(),
            List.of(new DataFile.ColumnMetrics(0, 0, 0, 0, bound, bound)));
    store.putObject(file.uri(), List.of());
    TableCommitter committer = new TableCommitter(store);
    CommitRequest request =
        new CommitRequest("preload", target, List.of(file), List.of(), Map.of(1, 1L));
    CommitIntent intent = committer.prepareCommit(request);
    committer.publishCommit(intent);
    // The second overwrite also reads metadata and manifests.
    committer.prepareCommit(
        new CommitRequest(
            "preload", target, List.of(file), List.of(), Map.of(1, 1L), List.of(intent.commit())));
  }

  /** Writes the probe of a job that no leader has taken over. */
  public void writeMountProbe(String jobId, TableTarget target) {
    writeMountProbe(jobId, target, false);
  }

  /**
   * Writes the file by which workers recognize the file system of a table.
   *
   * @throws CommitBlockedException if the table is missing, as it is without its mount
   */
  public void writeMountProbe(String jobId, TableTarget target, boolean isResumed) {
    checkTableMounted(target);
    checkExternalDataMounted(target);
    // Once the job has files, an earlier leader has written this probe, maybe on another disk.
    if (needsMetadataProbe(target)
        && (!isResumed || store.listObjects(JobLayout.getDataDirectory(target, jobId)).isEmpty())) {
      store.putObject(JobLayout.getMetadataProbeUri(target, jobId), List.of());
    }
    String probeUri = JobLayout.getMountProbeUri(target, jobId);
    if (probeUri.startsWith(Uris.FILE_PREFIX) && store.findObject(probeUri) == null) {
      // Without the mount, workers would see an earlier leader's probe. They empty what they see.
      boolean needsConfirmation = isResumed && !target.existedAtSubmit();
      store.putObject(probeUri, List.of(ByteBuffer.allocate(needsConfirmation ? 1 : 0)));
      // Workers would follow a probe that went below the mount point.
      checkTableMounted(target);
    }
  }

  private void checkTableMounted(TableTarget target) {
    if (target.catalogUrl() == null && target.existedAtSubmit()) {
      checkDirectoryExists(target.location() + "/metadata");
    }
  }

  /** Throws CommitBlockedException if the probe is missing. Writes nothing. */
  public void checkMountProbe(String jobId, TableTarget target) {
    String probeUri = JobLayout.getMountProbeUri(target, jobId);
    if (probeUri.startsWith(Uris.FILE_PREFIX) && store.findObject(probeUri) == null) {
      throw CommitBlockedException.createForMissingTable(getParentUri(probeUri));
    }
  }

  /**
   * Writes manifests and the consistency record into the job's own directory, and publishes
   * nothing. May be repeated or abandoned at any time. If the table already has the commit, the
   * intent only adopts it.
   *
   * @throws LinealException COMMIT_CONFLICT if the commit cannot follow the table's current version
   * @throws CommitBlockedException if the table or the job's directory is missing
   */
  public CommitIntent prepareCommit(CommitRequest request) {
    return runPreparation(request, () -> prepareIntent(request));
  }

  /**
   * Fails if {@link #prepareCommit} would, or if a REST catalog accepts no write to the table.
   * Writes no consistency record, which a new leader would take for a possible commit.
   */
  public void checkCommit(CommitRequest request) {
    var _ = runPreparation(request, () -> checkSnapshot(request));
  }

  /**
   * Throws CommitBlockedException if a restore has removed one of a resumed job's {@code commits}
   * from its table. Each commit of an earlier leader is checked once.
   */
  public void checkCommitsRetained(List<TableTarget> targets, List<TableCommit> commits) {
    for (TableCommit commit : commits) {
      if (!ownCommits.contains(commit) && !retainedCommits.contains(commit)) {
        TableTarget target = targets.stream().filter(commit::isTo).findFirst().orElseThrow();
        LoggedCommits.checkRetained(
            target, commit, loadBase(MetadataCatalog.openForTarget(store, target)));
        retainedCommits.add(commit);
      }
    }
  }

  private <T> T runPreparation(CommitRequest request, Supplier<T> preparation) {
    try {
      return preparation.get();
    } catch (LinealException e) {
      // A mount that vanishes between two requests makes any file look deleted or replaceable.
      boolean isFileMissing = e.getCode() == ErrorCode.INPUT_CHANGED;
      if (isFileMissing) {
        checkDirectoryExists(request.target().location() + "/metadata");
      }
      if ((isFileMissing
              || e.getCode() == ErrorCode.COMMIT_CONFLICT
              || e.getCode() == ErrorCode.STORE_UNSUPPORTED)
          && !request.files().isEmpty()) {
        checkDirectoryExists(JobLayout.getDataDirectory(request.target(), request.jobId()));
      }
      throw e;
    }
  }

  /** The version that a commit would follow, and the commit itself if that version has it. */
  private record CommitBase(
      MetadataCatalog catalog,
      @Nullable TableMetadata table,
      @Nullable TableCommit adoptedCommit) {}

  private CommitBase loadCommitBase(CommitRequest request) {
    TableTarget target = request.target();
    MetadataCatalog catalog = MetadataCatalog.openForTarget(store, target);
    TableMetadata base = loadBase(catalog);
    if (base == null
        && (target.existedAtSubmit() || !request.listEarlierCommitsToTarget().isEmpty())) {
      throw CommitBlockedException.createForMissingTable(catalog.getAddress());
    }
    TableCommit adoptedCommit =
        readSnapshots(catalog, base, () -> CommitAdoption.findCommit(store, request, base));
    if (adoptedCommit != null) {
      return new CommitBase(catalog, base, adoptedCommit);
    }
    // Otherwise reading the current manifests shows that the table is mounted.
    if (!request.files().isEmpty() || base == null || base.currentSnapshot() == null) {
      checkDirectoryExists(JobLayout.getDataDirectory(target, request.jobId()));
    }
    if (base == null && needsMetadataProbe(target) && !hasOtherEntries(request)) {
      checkDirectoryExists(JobLayout.getMetadataDirectory(target, request.jobId()));
    }
    if (base == null && request.files().isEmpty()) {
      checkProbeConfirmed(request);
    }
    return new CommitBase(catalog, base, null);
  }

  private CommitBase checkSnapshot(CommitRequest request) {
    CommitBase base = loadCommitBase(request);
    if (base.adoptedCommit() != null) {
      return base;
    }
    if (base.catalog() instanceof RestCatalog catalog) {
      try {
        catalog.resolveWriteLocation(base.table());
      } catch (LinealException e) {
        throw CommitBlockedException.translateReadFailure(e);
      }
    }
    return readSnapshots(
        base.catalog(),
        base.table(),
        () -> {
          new SnapshotWriter(store, request).checkSnapshot(base.catalog(), base.table());
          return base;
        });
  }

  private CommitIntent prepareIntent(CommitRequest request) {
    CommitBase base = loadCommitBase(request);
    if (base.adoptedCommit() != null) {
      return new CommitIntent(base.adoptedCommit(), base.catalog().getAddress(), new byte[0]);
    }
    CommitIntent intent =
        readSnapshots(
            base.catalog(),
            base.table(),
            () -> new SnapshotWriter(store, request).writeSnapshot(base.catalog(), base.table()));
    rejectionsByCommit.put(intent.commit(), false);
    ownCommits.add(intent.commit());
    return intent;
  }

  private static @Nullable TableMetadata loadBase(MetadataCatalog catalog) {
    try {
      return catalog.loadMetadata();
    } catch (LinealException e) {
      throw catalog instanceof RestCatalog ? CommitBlockedException.translateReadFailure(e) : e;
    }
  }

  /**
   * Returns the intent that adopts the job's next commit to {@code target}, or null if the table
   * has none after {@code loggedCommits}. Writes nothing, and throws if that cannot be decided.
   */
  public @Nullable CommitIntent findUnloggedCommit(
      String jobId, TableTarget target, List<TableCommit> loggedCommits) {
    CommitRequest request =
        new CommitRequest(jobId, target, List.of(), List.of(), Map.of(), loggedCommits, true);
    MetadataCatalog catalog = MetadataCatalog.openForTarget(store, target);
    TableMetadata table;
    try {
      table = catalog.loadMetadata();
      if (target.existedAtSubmit()
          && (table == null || !new JobSnapshots(store, jobId, target, table).followsSubmit())) {
        throw CommitBlockedException.createForMissingTable(catalog.getAddress());
      }
    } catch (LinealException e) {
      if (CommitAdoption.hasUnloggedRecord(store, request)) {
        throw e;
      }
      // The record is written before a commit is sent.
      return null;
    }
    TableCommit commit =
        readSnapshots(
            catalog, table, () -> CommitAdoption.findUnloggedCommit(store, request, table));
    return commit == null ? null : new CommitIntent(commit, catalog.getAddress(), new byte[0]);
  }

  /** A file that expiry has deleted since {@code base} was loaded is a lost race, so transient. */
  private static <T extends @Nullable Object> T readSnapshots(
      MetadataCatalog catalog, @Nullable TableMetadata base, Supplier<T> reader) {
    try {
      return IcebergErrors.translateErrors(catalog.getAddress(), reader::get);
    } catch (ObjectChangedException e) {
      TableMetadata current = catalog.loadMetadata();
      if (base == null
          || current == null
          || base.snapshots().stream().allMatch(s -> current.snapshot(s.snapshotId()) != null)) {
        throw e;
      }
      throw new LinealException(
          ErrorCode.STORE_UNAVAILABLE,
          "A snapshot of %s has expired while a commit read it".formatted(catalog.getAddress()),
          e);
    }
  }

  /**
   * Makes or resolves a logged intent. Returns true if it is committed, and false if it never can
   * be, in which case the caller prepares another. After any exception but {@link
   * CommitRefusedException} the caller repeats this call, and deletes nothing until it returns.
   *
   * @throws CommitBlockedException with the evidence about all copies of the request
   */
  public boolean publishCommit(CommitIntent intent) {
    if (intent.commit().adopted()) {
      return true;
    }
    byte[] content = store.readObject(intent.commit().recordUri());
    ConsistencyRecord record =
        content == null
            ? null
            : ConsistencyRecord.decodeRecord(intent.commit().recordUri(), content);
    // The copy must not be written below an empty mount point.
    if (content == null || record == null || !hasFirstDataFile(record)) {
      // The next preparation names the missing file.
      return revokeCommit(intent);
    }
    boolean isNewCopy =
        record.publication() != null
            && RecordCopies.writeCopy(store, record.publication().copyUri(), content);
    if (isNewCopy) {
      ownCommits.add(intent.commit());
    }
    boolean isLocked =
        streamDirectoryUris(record).anyMatch(uri -> CleanupLock.isLocked(store, uri));
    if (!hasStagedFiles(record)) {
      return revokeCommit(intent);
    }
    boolean isCommitted;
    try {
      isCommitted = sendUnlessBlocked(intent, record, isLocked, isNewCopy);
    } catch (CommitRefusedException e) {
      withdrawCommit(intent);
      throw e;
    } catch (CommitBlockedException e) {
      if (e.isUnapplied()) {
        withdrawCommit(intent);
      }
      throw e;
    }
    if (!isCommitted) {
      withdrawCommit(intent);
    }
    return isCommitted;
  }

  private boolean sendUnlessBlocked(
      CommitIntent intent, ConsistencyRecord record, boolean isLocked, boolean isNewCopy) {
    LinealException obstacle = null;
    try {
      String otherTable = findClashingTable(intent, record, true);
      if ((otherTable != null || isLocked)
          && findOutcome(intent, Evidence.NONE) == CommitOutcome.PENDING) {
        boolean isUnsent = isNewCopy || rejectionsByCommit.containsKey(intent.commit());
        if (isUnsent && findClashingTable(intent, record, false) != null) {
          // The next preparation names the other table.
          return false;
        }
        String cause =
            isLocked
                ? "the job has ended in another copy of its log, whose cleanup is deleting its files"
                : "another job is creating the table %s, which has its name or that of its namespace"
                    .formatted(otherTable);
        obstacle =
            new LinealException(
                ErrorCode.COMMIT_CONFLICT,
                "Cannot commit to table %s: %s".formatted(intent.commit().tableName(), cause));
      }
    } catch (LinealException e) {
      if (e.getCode() == ErrorCode.STORE_UNAVAILABLE) {
        throw e;
      }
      obstacle = e;
    }
    return sendCommit(intent, obstacle);
  }

  /** Of two jobs that have each written the copy of their record, at least one finds the other. */
  private @Nullable String findClashingTable(
      CommitIntent intent, ConsistencyRecord record, boolean includesPending) {
    String warehouse = record.publication() == null ? null : record.publication().warehouse();
    return warehouse == null
        ? null
        : new TableResolver(store, Map.of(), warehouse)
            .findClashingTable(
                intent.commit().tableName(), openCatalog(intent).getAddress(), includesPending);
  }

  /**
   * Lets cleanup delete the files of a commit that has not applied, whatever becomes of its table.
   */
  private void withdrawCommit(CommitIntent intent) {
    TableCommit commit = intent.commit();
    byte[] content = store.readObject(commit.recordUri());
    ConsistencyRecord.Publication publication =
        content == null
            ? null
            : ConsistencyRecord.decodeRecord(commit.recordUri(), content).publication();
    if (publication != null && !mayHaveCreatedTable(intent, publication.tableUuid())) {
      RecordCopies.withdrawCopy(store, publication.copyUri());
    }
  }

  /** The table that has the name may have got it after this commit's table was renamed. */
  private boolean mayHaveCreatedTable(CommitIntent intent, String tableUuid) {
    TableCommit commit = intent.commit();
    if (!commit.createsTable()
        || !TableDefinition.isCatalogUrl(intent.key())
        || ownCommits.contains(commit)) {
      return false;
    }
    String metadataDirectory = getParentUri(getParentUri(commit.recordUri()));
    try {
      TableMetadata current = openCatalog(intent).loadMetadata();
      return current == null
          || !RenamedTables.isNeverCreated(store, metadataDirectory, tableUuid, current);
    } catch (LinealException e) {
      if (e.getCode() == ErrorCode.STORE_UNAVAILABLE) {
        throw e;
      }
      return true;
    }
  }

  /** An {@code obstacle} blocks this copy of the request, and is judged with the earlier ones. */
  private boolean sendCommit(CommitIntent intent, @Nullable LinealException obstacle) {
    Boolean wasRejected = rejectionsByCommit.remove(intent.commit());
    try {
      if (obstacle != null) {
        throw new CommitBlockedException(obstacle, Evidence.UNSENT);
      }
      return openCatalog(intent).applyProposal(getProposal(intent));
    } catch (CommitRefusedException e) {
      throw wasRejected != null ? e : new CommitBlockedException(e.getReply(), Evidence.NONE);
    } catch (CommitBlockedException e) {
      if (wasRejected == null || e.getEvidence() == Evidence.NONE) {
        throw new CommitBlockedException(e, Evidence.NONE);
      }
      if (e.getCode() == ErrorCode.OUTCOME_UNKNOWN) {
        // The table is past the base version, and no copy was accepted.
        return false;
      }
      boolean isUnsent = e.getEvidence() == Evidence.UNSENT;
      rejectionsByCommit.put(intent.commit(), wasRejected || !isUnsent);
      throw isUnsent && wasRejected ? new CommitBlockedException(e, Evidence.REJECTED) : e;
    }
  }

  /**
   * Resolves a logged intent like {@link #publishCommit}, but makes a pending one impossible
   * instead of sending it.
   *
   * @throws CommitBlockedException if it stays undecided, as one that creates its table can
   */
  public boolean revokeCommit(CommitIntent intent) {
    boolean isCommitted = intent.commit().adopted() || revokeProposal(intent);
    if (!isCommitted) {
      withdrawCommit(intent);
    }
    return isCommitted;
  }

  private boolean revokeProposal(CommitIntent intent) {
    if (Boolean.FALSE.equals(rejectionsByCommit.get(intent.commit()))
        && findOutcome(intent, Evidence.UNSENT) != CommitOutcome.APPLIED) {
      return false;
    }
    CommitOutcome outcome = findOutcome(intent, Evidence.NONE);
    if (outcome == CommitOutcome.PENDING) {
      openCatalog(intent).revokeProposal(getProposal(intent));
      outcome = findOutcome(intent, Evidence.NONE);
    }
    return switch (outcome) {
      case APPLIED -> true;
      case IMPOSSIBLE -> false;
      case UNDECIDED ->
          throw CommitBlockedException.createForUndecidedCommit(intent.key(), Evidence.NONE);
      case PENDING ->
          throw new CommitBlockedException(
              ErrorCode.OUTCOME_UNKNOWN,
              "%s does not have the commit, but an earlier request could still apply. Check that every coordinator has the table's mount, and that the job's files exist"
                  .formatted(intent.key()),
              Evidence.NONE);
    };
  }

  private CommitOutcome findOutcome(CommitIntent intent, Evidence evidence) {
    try {
      return openCatalog(intent).findOutcome(getProposal(intent));
    } catch (CommitBlockedException e) {
      throw new CommitBlockedException(e, evidence);
    }
  }

  /** An intent can be days old, and the store that this process sees may not be the table's. */
  private boolean hasStagedFiles(ConsistencyRecord record) {
    Map<String, Long> sizesByUri = new HashMap<>();
    streamDirectoryUris(record)
        .flatMap(directoryUri -> store.listObjects(directoryUri).stream())
        .forEach(object -> sizesByUri.put(object.uri(), object.size()));
    return sizesByUri.keySet().containsAll(record.metadataUris())
        && record.files().stream()
            .allMatch(file -> Objects.equals(sizesByUri.get(file.uri()), file.size()));
  }

  private boolean hasFirstDataFile(ConsistencyRecord record) {
    return record.files().isEmpty() || store.findObject(record.files().getFirst().uri()) != null;
  }

  private static Stream<String> streamDirectoryUris(ConsistencyRecord record) {
    return record.listUris().stream().map(TableCommitter::getParentUri).distinct();
  }

  /** A data directory that is empty although the table has files there is a mount point. */
  private void checkExternalDataMounted(TableTarget target) {
    String directoryUri = target.dataLocation();
    if (target.baseSnapshotId() == null
        || !RecordCopies.hasExternalData(target)
        || !directoryUri.startsWith(Uris.FILE_PREFIX)) {
      return;
    }
    Store.DirectoryListing listing = store.listDirectory(directoryUri);
    if (!listing.objects().isEmpty() || !listing.directoryUris().isEmpty()) {
      return;
    }
    MetadataCatalog catalog = MetadataCatalog.openForTarget(store, target);
    TableMetadata table = loadBase(catalog);
    if (table != null
        && table.currentSnapshot() != null
        && readSnapshots(
                catalog,
                table,
                () ->
                    new Manifests(store, table)
                        .collectReachableUris(List.of(table.currentSnapshot())))
            .stream()
            .anyMatch(uri -> uri.startsWith(directoryUri + "/"))) {
      throw new CommitBlockedException(
          ErrorCode.TABLE_NOT_FOUND,
          "%s is empty or missing, although table %s has files there. Mount it; if the files are lost, create any file there and overwrite the table"
              .formatted(directoryUri, target.name()),
          Evidence.UNSENT);
    }
  }

  /** Nothing else shows the mount of a new table whose data files are elsewhere. */
  private static boolean needsMetadataProbe(TableTarget target) {
    return !target.existedAtSubmit()
        && target.location().startsWith(Uris.FILE_PREFIX)
        && RecordCopies.hasExternalData(target);
  }

  /** The job of an earlier release has no metadata probe, but a mount point would be empty. */
  private boolean hasOtherEntries(CommitRequest request) {
    return request.isResumed()
        && !store
            .listDirectory(getParentUri(request.target().location()))
            .directoryUris()
            .isEmpty();
  }

  /** A new table without data files has no other proof that the workers see this file system. */
  private void checkProbeConfirmed(CommitRequest request) {
    String probeUri = JobLayout.getMountProbeUri(request.target(), request.jobId());
    Store.ObjectInfo probe =
        probeUri.startsWith(Uris.FILE_PREFIX) ? store.findObject(probeUri) : null;
    if (probe != null && probe.size() > 0) {
      throw CommitBlockedException.createForMissingTable(getParentUri(probeUri));
    }
  }

  /** An unmounted file system looks like an empty directory, which a write would fill. */
  private void checkDirectoryExists(String directoryUri) {
    if (directoryUri.startsWith(Uris.FILE_PREFIX)
        && store.listDirectory(directoryUri).objects().isEmpty()
        && !store
            .listDirectory(getParentUri(directoryUri))
            .directoryUris()
            .contains(directoryUri)) {
      throw CommitBlockedException.createForMissingTable(directoryUri);
    }
  }

  private MetadataCatalog openCatalog(CommitIntent intent) {
    return TableDefinition.isCatalogUrl(intent.key())
        ? new RestCatalog(store, intent.key())
        : DirectoryCatalog.openForKey(store, intent.key());
  }

  private static MetadataCatalog.Proposal getProposal(CommitIntent intent) {
    return new MetadataCatalog.Proposal(intent.key(), intent.content());
  }

  private static String getParentUri(String uri) {
    return uri.substring(0, uri.lastIndexOf('/'));
  }
}
