package io.lineal.simulator.model;

import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import io.lineal.core.table.TableCommit;
import io.lineal.scheduler.api.Command;
import io.lineal.scheduler.api.Event;
import io.lineal.simulator.transaction.ModelCatalog;
import io.lineal.simulator.transaction.RemovedSafeguard;
import io.lineal.transaction.CommitBlockedException;
import io.lineal.transaction.JobIdentity;
import io.lineal.transaction.StepResult;
import io.lineal.transaction.TransactionContext;
import io.lineal.transaction.TransactionOwner;
import io.lineal.transaction.TransactionRecord;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;

/** Answers one leader's commit commands with the production transaction code. */
final class SimulatedCommitter implements ModelCatalog.Link {
  /** How long a step is repeated while its table is missing or rejects it. */
  private static final long BLOCKED_TIMEOUT_MILLIS = 3000;

  private static final long MAX_REQUEST_DELAY_MILLIS = 15_000;

  private final World world;
  private final CommitFaults faults;
  private final Map<String, TransactionOwner> ownersByUri = new HashMap<>();
  private final Map<String, Long> blockedSinceMillisByUri = new HashMap<>();

  SimulatedCommitter(World world) {
    this.world = world;
    this.faults = world.commitFaults;
  }

  Event runTransaction(Command.RunTransaction command) {
    TransactionOwner owner =
        ownersByUri.computeIfAbsent(command.getUri(), _ -> createOwner(command));
    String digest =
        Integer.toString(
            command.updates().stream().flatMap(ModelWarehouse::streamFileUris).toList().hashCode());
    StepResult result =
        command.goal() == Command.RunTransaction.Goal.STOP
            ? owner.stopTransaction(digest, false)
            : owner.commitTransaction(digest, () -> createRecord(command, digest));
    String jobId = command.job().jobId();
    long requestId = command.requestId();
    return switch (result) {
      case StepResult.Committed(List<TableCommit> commits) -> {
        if (commits.getFirst().adopted()) {
          world.countEvent(Counter.ADOPTED_COMMIT);
        }
        yield new Event.TransactionCommitted(jobId, requestId, commits);
      }
      case StepResult.Aborted(ErrorCode code, String message) -> {
        // No job reads a table, so only another copy of the log can cause a conflict.
        if (code != ErrorCode.COMMIT_CONFLICT || faults.hasStaleLog()) {
          world.getClient(jobId).recordCause(code);
        }
        yield new Event.TransactionAborted(jobId, requestId, code, message);
      }
      case StepResult.Blocked(String message, List<TableCommit> commits) -> {
        world.getClient(jobId).recordCause(ErrorCode.TRANSACTION_BLOCKED);
        yield new Event.TransactionUnfinished(
            jobId, requestId, ErrorCode.TRANSACTION_BLOCKED, message, commits);
      }
      case StepResult.Unknown(String message) -> {
        world.getClient(jobId).recordCause(ErrorCode.OUTCOME_UNKNOWN);
        yield Event.TransactionUnfinished.createUnknown(jobId, requestId, message);
      }
      case StepResult.Interrupted(RuntimeException failure) -> throw failure;
    };
  }

  Event repeatTransaction(Command.RunTransaction command) {
    world.countEvent(Counter.UNKNOWN_COMMIT_OUTCOME);
    return new Event.TransactionInterrupted(
        command.job().jobId(), command.requestId(), "injected", false);
  }

  @Override
  public void awaitRead() {
    world.store.injectError("table");
    if (faults.isWarehouseUnmounted()) {
      throw CommitBlockedException.createForMissingTable("table");
    }
  }

  /**
   * A gateway or a failing store applies a request at once, later or never, whatever it replies.
   */
  @Override
  public boolean sendCommit(BooleanSupplier request) {
    if (world.drawChance(world.faultRates.storeError())) {
      world.warehouse.commitToAllTables();
    }
    int status = faults.getGatewayStatus();
    if (status == 0 && !world.drawChance(world.faultRates.storeError())) {
      boolean isApplied = request.getAsBoolean();
      if (!isApplied) {
        world.countEvent(Counter.LOST_COMMIT_RACE);
      }
      return isApplied;
    }
    Runnable delivery =
        () -> {
          var _ = request.getAsBoolean();
        };
    if (world.drawChance(status == 0 ? 0.5 : 0.15)) {
      delivery.run();
    } else if (world.random.nextBoolean()) {
      faults.delayRequest(world.random.nextLong(MAX_REQUEST_DELAY_MILLIS), delivery);
    }
    if (status != 0) {
      world.countEvent(Counter.GATEWAY_REPLY);
      if (world.removedProtection == RemovedProtection.COMMIT_EVIDENCE && status < 500) {
        return status < 400;
      }
    }
    throw status / 100 == 4
        ? new CommitBlockedException(ErrorCode.TABLE_UNSUPPORTED, "injected")
        : new LinealException(ErrorCode.STORE_UNAVAILABLE, "injected");
  }

  private TransactionOwner createOwner(Command.RunTransaction command) {
    TransactionContext context =
        new TransactionContext(
            world.store,
            new ModelCatalog(
                world.warehouse.tables,
                this,
                world.removedProtection == RemovedProtection.COMMIT_READ_BACK
                    ? RemovedSafeguard.PUBLISHED_MARKER
                    : RemovedSafeguard.NONE),
            job -> !world.getClient(job.jobId()).hasEnded(),
            world.loop::getNowMillis);
    return new TransactionOwner(
        context,
        listUris(command).get(command.index()),
        TransactionOwner.History.describeLog(command.isResumed(), command.isInherited()),
        _ -> hasTimedOut(command));
  }

  private TransactionRecord createRecord(Command.RunTransaction command, String digest) {
    return new TransactionRecord(
        new JobIdentity(command.job().jobId(), null, "", "", listUris(command)),
        command.index(),
        world.loop.getNowMillis(),
        digest,
        command.updates(),
        List.of(),
        command.earlierCommits());
  }

  private List<String> listUris(Command.RunTransaction command) {
    return world.removedProtection == RemovedProtection.COMMIT_ADOPTION && faults.hasStaleLog()
        ? command.transactionUris().stream().map(uri -> uri + "-restored").toList()
        : command.transactionUris();
  }

  private boolean hasTimedOut(Command.RunTransaction command) {
    long nowMillis = world.loop.getNowMillis();
    if (nowMillis - blockedSinceMillisByUri.computeIfAbsent(command.getUri(), _ -> nowMillis)
        < BLOCKED_TIMEOUT_MILLIS) {
      return false;
    }
    // A successor that finds the transaction aborted does not know the cause.
    world.getClient(command.job().jobId()).recordCause(ErrorCode.COMMIT_CONFLICT);
    return true;
  }
}
