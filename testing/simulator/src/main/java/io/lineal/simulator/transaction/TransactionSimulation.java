package io.lineal.simulator.transaction;

import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import io.lineal.core.table.JobLayout;
import io.lineal.core.table.TableLayout;
import io.lineal.core.table.TableTarget;
import io.lineal.core.table.TableUpdate;
import io.lineal.core.table.TableUris;
import io.lineal.simulator.check.Violation;
import io.lineal.storage.MemoryStore;
import io.lineal.storage.Store;
import io.lineal.transaction.JobIdentity;
import io.lineal.transaction.JobTransactions;
import io.lineal.transaction.Marker;
import io.lineal.transaction.StepResult;
import io.lineal.transaction.Transaction;
import io.lineal.transaction.TransactionContext;
import io.lineal.transaction.TransactionDirectory;
import io.lineal.transaction.TransactionOwner;
import io.lineal.transaction.TransactionRecord;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeSet;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Runs the production transaction code for concurrent rotations and appends, interleaved at every
 * request. Leaders are killed, paused, cancelled and replaced, or lose their log.
 */
public final class TransactionSimulation {
  private static final List<String> TABLE_NAMES = List.of("a", "b", "c", "new");

  /** A model table's UUID is its name, so here the new table is the first to be marked. */
  private static final List<String> LATE_TABLE_NAMES = List.of("x", "y", "z", "new");

  private static final int MAX_ATTEMPT_COUNT = 30;
  private static final int DROP_COUNT = 12;

  private final SplittableRandom random;
  private final RemovedSafeguard removed;
  private final Interleaver interleaver;
  private final FaultyLink link;
  private final TransactionChecker checker;
  private final ModelTables tables;
  private final Store objects = new MemoryStore();
  private final boolean usesEndpoint;
  private final Set<String> observations = new TreeSet<>();
  private TransactionContext context;
  private boolean areOwnersDead;

  public TransactionSimulation(long seed, RemovedSafeguard removed) {
    this.removed = removed;
    random = new SplittableRandom(seed);
    interleaver = new Interleaver(random);
    link = new FaultyLink(objects, interleaver, random, removed);
    checker = new TransactionChecker(objects);
    tables = new ModelTables(checker);
    usesEndpoint = random.nextInt(4) == 0;
    context = createContext(null);
  }

  private TransactionContext createContext(ModelCatalog.@Nullable Creator creator) {
    // Liveness is a guess, and each request takes seconds, so that all timeouts expire.
    return new TransactionContext(
        link,
        new ModelCatalog(tables, link, creator, removed),
        _ -> !areOwnersDead && random.nextInt(8) > 0,
        () -> 2000 * interleaver.getStep());
  }

  /**
   * Returns the names of the results and recoveries that occurred.
   *
   * @throws Violation if an invariant does not hold
   */
  public Set<String> runSchedule() {
    return runSchedule(false);
  }

  /** With {@code racesForNewTable}, more jobs run, and all may create one table. */
  public Set<String> runSchedule(boolean racesForNewTable) {
    (racesForNewTable ? LATE_TABLE_NAMES : TABLE_NAMES)
        .subList(0, 3)
        .forEach(this::appendExternally);
    interleaver.setFaultRates(random.nextInt(3) * 0.01, random.nextInt(3) * 0.02);
    link.setErrorRate(random.nextInt(3) * 0.12);
    boolean hasForeignWriter = random.nextInt(3) == 0;
    List<String> names =
        racesForNewTable ? LATE_TABLE_NAMES : TABLE_NAMES.subList(0, random.nextInt(3, 5));
    for (int index = random.nextInt(2, 6) + (racesForNewTable ? 2 : 0); index > 0; index--) {
      String jobId = "job" + index;
      interleaver.startProcess(300, () -> runJob(jobId, names));
      if (hasForeignWriter) {
        interleaver.startProcess(400, () -> appendExternally(names.get(random.nextInt(3))));
      }
    }
    finishSchedule(names);
    if (observations.contains("Forced")) {
      Violation.checkThat(
          hasForeignWriter || usesEndpoint || names.contains("new"),
          "No operator needed: a transaction is blocked, although all writers respect its markers");
    } else {
      checker.checkRows();
    }
    if (tables.hasPassedMarker()) {
      observations.add("PassedMarker");
    }
    return observations;
  }

  /**
   * All jobs create one table in a catalog with names, or append to it. It is dropped repeatedly
   * while their requests are in flight. The catalog allows renames always, never or at random.
   */
  public Set<String> runDropSchedule() {
    double renameRate = random.nextInt(3) * 0.5;
    ModelCreations creations =
        new ModelCreations(link, tables, "new", () -> random.nextDouble() < renameRate, removed);
    context = createContext(creations);
    appendExternally("a");
    interleaver.setFaultRates(random.nextInt(3) * 0.005, random.nextInt(3) * 0.03);
    link.setErrorRate(random.nextInt(3) * 0.12);
    for (int index = random.nextInt(1, 4); index > 0; index--) {
      TransactionRecord record =
          stageJob(
              "job" + index, random.nextBoolean() ? List.of("new") : List.of("a", "new"), false);
      interleaver.startProcess(100, () -> runLeaders(record));
    }
    for (int index = 0; index < DROP_COUNT; index++) {
      interleaver.startProcess(600, () -> dropTable("new", creations));
    }
    finishSchedule(List.of("a", "new"));
    checker.checkRows();
    return observations;
  }

  /** DROP TABLE is itself a transaction, so it follows those that have marked the table. */
  private void dropTable(String name, ModelCreations creations) {
    ModelTables.Version version = tables.findVersion(name);
    if (version == null
        || version.markers().stream()
            .map(marker -> new TransactionDirectory(objects, marker.uri()))
            .anyMatch(directory -> directory.hasRecord() && directory.findOutcome() == null)) {
      return;
    }
    observations.add(creations.isReserved() ? "DropRefused" : "Dropped");
    if (!creations.isReserved()) {
      tables.dropTable(name);
      checker.dropTable(name);
    }
  }

  /** Runs all processes, and then a job without faults that uses each table. */
  private void finishSchedule(List<String> names) {
    interleaver.runProcesses();
    interleaver.setFaultRates(0, 0);
    link.setErrorRate(0);
    areOwnersDead = true;
    interleaver.startProcess(0, () -> names.forEach(this::recoverOrForce));
    interleaver.runProcesses();
    checker.checkAtomicity();
  }

  private void appendExternally(String name) {
    tables.commitExternally(name);
    checker.appendExternally(name);
  }

  private void runJob(String jobId, List<String> allNames) {
    List<String> names = new ArrayList<>(allNames);
    Collections.shuffle(names, random);
    names = names.subList(0, random.nextInt(1, names.size() + 1));
    try {
      names.forEach(name -> listMarkers(name).forEach(this::recoverTransaction));
    } catch (LinealException _) {
      return;
    }
    runLeaders(stageJob(jobId, names, names.size() > 1 && random.nextInt(3) > 0));
  }

  private void runLeaders(TransactionRecord record) {
    // Each leader fences its predecessor, whose result then reaches no log.
    AtomicInteger epoch = new AtomicInteger();
    if (random.nextBoolean()) {
      interleaver.startProcess(
          150, () -> leadJob(record, epoch, TransactionOwner.History.INHERITED));
    }
    leadJob(record, epoch, TransactionOwner.History.UNINTERRUPTED);
  }

  /** Stages an append to each table, or a rotation, in which each gets the rows of the next. */
  private TransactionRecord stageJob(String jobId, List<String> names, boolean isRotation) {
    List<TableUpdate> updates = new ArrayList<>();
    for (int index = 0; index < names.size(); index++) {
      String name = names.get(index);
      List<Integer> nextRows = checker.getRows(names.get((index + 1) % names.size()));
      checker.stageChange(jobId, name, isRotation ? _ -> nextRows : checker::addNewRow);
      updates.add(new TableUpdate.MetadataChange(createTarget(name, isRotation)));
    }
    String uri = JobLayout.getTransactionDirectory(updates.getFirst().target(), jobId, 0);
    return new TransactionRecord(
        new JobIdentity(jobId, null, "", "", List.of(uri)),
        0,
        context.clockMillis().getAsLong(),
        "",
        updates,
        List.of(),
        List.of());
  }

  private TableTarget createTarget(String name, boolean isRead) {
    ModelTables.Version version = tables.findVersion(name);
    String location = "file:///tables/" + name;
    return new TableTarget(
        name,
        TableTarget.WriteMode.APPEND,
        new TableUris(
            location, location + "/data", usesEndpoint ? "http://catalog/" + name : null, null),
        new TableLayout(List.of(), Map.of(), List.of()),
        version == null ? null : version.snapshotId(),
        null,
        isRead,
        List.of(),
        null);
  }

  /** {@code epoch} is negative once the job's end is logged. */
  private void leadJob(
      TransactionRecord record, AtomicInteger epoch, TransactionOwner.History history) {
    if (epoch.get() < 0) {
      return;
    }
    int ownEpoch = epoch.incrementAndGet();
    TransactionOwner owner =
        new TransactionOwner(context, record.getUri(), history, _ -> random.nextBoolean());
    Consumer<Supplier<StepResult>> runner =
        step -> {
          StepResult result = repeatStep(step);
          if (epoch.compareAndSet(ownEpoch, -1)) {
            observations.add(result.getClass().getSimpleName());
            checker.checkResult(record.job().jobId(), result);
            cleanJob(record, result, history == TransactionOwner.History.UNINTERRUPTED);
          }
        };
    if (random.nextInt(4) == 0) {
      interleaver.startProcess(
          100, () -> runner.accept(() -> owner.stopTransaction("", random.nextBoolean())));
    }
    runner.accept(() -> owner.commitTransaction("", () -> record));
  }

  private static StepResult repeatStep(Supplier<StepResult> step) {
    for (int attempt = 0; attempt < MAX_ATTEMPT_COUNT; attempt++) {
      StepResult result = step.get();
      if (!(result instanceof StepResult.Interrupted(RuntimeException failure))) {
        return result;
      }
      if (!(failure instanceof LinealException)) {
        throw failure;
      }
    }
    return new StepResult.Unknown("timeout");
  }

  private void cleanJob(TransactionRecord record, StepResult result, boolean isOnlyLeader) {
    JobTransactions transactions =
        new JobTransactions(
            link,
            record.job().transactionUris(),
            List.of(),
            isOnlyLeader && result instanceof StepResult.Aborted);
    try {
      transactions.closeTransactions();
      for (TableUpdate update : record.updates()) {
        TableTarget target = update.target();
        if (transactions.listCommits(target).isEmpty()
            && transactions.listUndecidedUpdates(target).isEmpty()) {
          checker.deleteFiles(record.job().jobId(), target.name());
        }
      }
      transactions.deleteAbortedTransactions(isOnlyLeader);
    } catch (LinealException _) {
      observations.add("CleanupFailed");
    }
  }

  private List<Marker> listMarkers(String name) {
    ModelTables.Version version = tables.findVersion(name);
    return version == null || removed == RemovedSafeguard.RECOVERY
        ? List.of()
        : version.markers().stream().filter(marker -> !marker.wholeJob()).toList();
  }

  private void recoverTransaction(Marker marker) {
    observations.add(new Transaction(context, marker.uri()).recover(marker, false).name());
  }

  private void recoverOrForce(String name) {
    for (Marker marker : listMarkers(name)) {
      try {
        recoverTransaction(marker);
      } catch (LinealException e) {
        if (e.getCode() != ErrorCode.TRANSACTION_BLOCKED) {
          throw e;
        }
        observations.add("Forced");
        new Transaction(context, marker.uri()).force();
      }
    }
  }
}
