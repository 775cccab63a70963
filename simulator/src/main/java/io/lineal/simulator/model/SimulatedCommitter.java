package io.lineal.simulator.model;

import io.lineal.core.error.ErrorCode;
import io.lineal.core.table.CommitIntent;
import io.lineal.core.table.TableCommit;
import io.lineal.scheduler.api.Command;
import io.lineal.scheduler.api.Event;
import java.util.HashMap;
import java.util.Map;

/** Answers one leader's commit commands by the rule that only the table decides an outcome. */
final class SimulatedCommitter {
  /** How long a step is repeated while its table is missing, rejects it or cannot decide it. */
  private static final long BLOCKED_TIMEOUT_MILLIS = 3000;

  private static final long MAX_REQUEST_DELAY_MILLIS = 15_000;

  private final World world;
  private final Warehouse warehouse;
  private final CommitFaults faults;
  private final Map<String, Long> blockedSinceMillisByJob = new HashMap<>();

  SimulatedCommitter(World world) {
    this.world = world;
    this.warehouse = world.warehouse;
    this.faults = world.commitFaults;
  }

  Event prepareCommit(Command.PrepareCommit command) {
    String jobId = command.job().jobId();
    world.store.injectError(command.target().location());
    if (faults.isWarehouseUnmounted()) {
      return failPreparation(
          command, hasTimedOut(jobId) ? ErrorCode.TABLE_NOT_FOUND : ErrorCode.STORE_UNAVAILABLE);
    }
    blockedSinceMillisByJob.remove(jobId);
    CommitIntent adopted =
        warehouse.findUnloggedCommit(jobId, command.target(), command.earlierCommits());
    if (adopted != null) {
      return new Event.CommitPrepared(jobId, command.requestId(), adopted);
    }
    if (!command.stageAttemptIds().isEmpty()
        && command.earlierCommits().stream().anyMatch(TableCommit::adopted)) {
      return failPreparation(command, ErrorCode.CONSUMER_ALREADY_COMMITTED);
    }
    if (faults.hasStaleLog() && !warehouse.hasFiles(jobId, command.files())) {
      return failPreparation(command, ErrorCode.INPUT_CHANGED);
    }
    return new Event.CommitPrepared(jobId, command.requestId(), warehouse.prepareCommit(command));
  }

  private Event failPreparation(Command.PrepareCommit command, ErrorCode code) {
    String jobId = command.job().jobId();
    if (code != ErrorCode.STORE_UNAVAILABLE) {
      world.getClient(jobId).recordCause(code);
    }
    return new Event.PrepareFailed(jobId, command.requestId(), code, "injected");
  }

  Event findCommit(Command.FindCommit command) {
    String jobId = command.job().jobId();
    world.store.injectError(jobId);
    if (!faults.isWarehouseUnmounted()) {
      blockedSinceMillisByJob.remove(jobId);
      return new Event.CommitSearchFinished(
          jobId,
          command.requestId(),
          warehouse.findUnloggedCommit(jobId, command.target(), command.loggedCommits()));
    }
    if (!hasTimedOut(jobId)) {
      return new Event.PrepareFailed(
          jobId, command.requestId(), ErrorCode.STORE_UNAVAILABLE, "injected");
    }
    world.getClient(jobId).recordCause(ErrorCode.OUTCOME_UNKNOWN);
    return new Event.CommitSearchFailed(jobId, command.requestId(), "injected");
  }

  Event publishCommit(Command.PublishCommit command) {
    CommitIntent intent = command.intent();
    if (intent.commit().adopted()) {
      world.countEvent(Counter.ADOPTED_COMMIT);
      return resolveCommit(command, true);
    }
    if (faults.isWarehouseUnmounted()) {
      return blockCommit(command, false);
    }
    if (warehouse.isErased(intent)) {
      world.countEvent(Counter.ERASED_COMMIT);
      return world.removedProtection == RemovedProtection.UNDECIDED_OUTCOME
          ? resolveCommit(command, false)
          : blockCommit(command, false);
    }
    if (faults.hasStaleLog() && !warehouse.hasFiles(intent)) {
      return resolveCommit(command, warehouse.revokeCommit(intent));
    }
    int status = faults.getGatewayStatus();
    return status == 0
        ? resolveCommit(command, warehouse.publishCommit(intent))
        : sendThroughGateway(command, status);
  }

  /** A gateway applies a request at once, later or never, whatever it replies. */
  private Event sendThroughGateway(Command.PublishCommit command, int status) {
    world.countEvent(Counter.GATEWAY_REPLY);
    CommitIntent intent = command.intent();
    boolean isRejection = status / 100 == 4;
    Runnable delivery = () -> world.store.createObject(intent.key(), intent.content());
    if (world.drawChance(0.15)) {
      delivery.run();
    } else if (world.random.nextBoolean()) {
      faults.delayRequest(world.random.nextLong(MAX_REQUEST_DELAY_MILLIS), delivery);
    }
    if (world.removedProtection == RemovedProtection.COMMIT_EVIDENCE && status < 500) {
      return resolveCommit(command, !isRejection);
    }
    world.store.injectError(intent.key());
    if (warehouse.isDecided(intent)) {
      return resolveCommit(command, warehouse.isPublished(intent.commit()));
    }
    // The revocation passes through the same gateway.
    return isRejection ? blockCommit(command, world.random.nextBoolean()) : repeatCommit(command);
  }

  private Event blockCommit(Command.PublishCommit command, boolean canRevoke) {
    String jobId = command.job().jobId();
    if (!hasTimedOut(jobId)) {
      return repeatCommit(command);
    }
    if (!canRevoke) {
      world.getClient(jobId).recordCause(ErrorCode.OUTCOME_UNKNOWN);
      return new Event.CommitAbandoned(jobId, command.requestId(), "injected");
    }
    if (warehouse.revokeCommit(command.intent())) {
      return resolveCommit(command, true);
    }
    world.getClient(jobId).recordCause(ErrorCode.TABLE_UNSUPPORTED);
    return new Event.CommitRefused(
        jobId, command.requestId(), ErrorCode.TABLE_UNSUPPORTED, "injected");
  }

  private Event resolveCommit(Command.PublishCommit command, boolean committed) {
    blockedSinceMillisByJob.remove(command.job().jobId());
    return new Event.CommitResolved(command.job().jobId(), command.requestId(), committed);
  }

  Event repeatCommit(Command.PublishCommit command) {
    world.countEvent(Counter.UNKNOWN_COMMIT_OUTCOME);
    return new Event.CommitOutcomeUnknown(command.job().jobId(), command.requestId(), "injected");
  }

  private boolean hasTimedOut(String jobId) {
    long nowMillis = world.loop.getNowMillis();
    return nowMillis - blockedSinceMillisByJob.computeIfAbsent(jobId, _ -> nowMillis)
        >= BLOCKED_TIMEOUT_MILLIS;
  }
}
