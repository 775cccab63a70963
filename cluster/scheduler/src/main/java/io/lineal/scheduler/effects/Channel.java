package io.lineal.scheduler.effects;

import io.lineal.core.message.CoordinatorMessage;
import io.lineal.scheduler.api.Command;
import io.lineal.scheduler.workers.RegisteredWorker;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Set;

/**
 * An ordered stream of commands. A command waits until every record emitted before it is durable
 * (invariant 7); {@link #sendAfterDecisions} is the one exception.
 */
public final class Channel {
  private record HeldAction(long recordCount, Runnable action) {}

  private final Outbox outbox;
  private final Deque<HeldAction> heldActions = new ArrayDeque<>();
  private long decisionRecordCount;

  public Channel(Outbox outbox) {
    this.outbox = outbox;
    markDecision();
  }

  /** Makes {@link #sendAfterDecisions} wait for the records emitted so far. */
  public void markDecision() {
    decisionRecordCount = outbox.getEmittedRecordCount();
  }

  public void issueCommand(Command command) {
    runWhenDurable(() -> outbox.issueNow(command));
  }

  public void sendMessage(RegisteredWorker worker, CoordinatorMessage message) {
    issueCommand(createCommand(worker, message));
  }

  /**
   * Sends a message that relies only on the job's decisions, such as the start of an attempt, and
   * deletes nothing accepted. So a slot's next batch does not wait for the record of its previous
   * one.
   */
  public void sendAfterDecisions(RegisteredWorker worker, CoordinatorMessage message) {
    holdAction(decisionRecordCount, () -> outbox.issueNow(createCommand(worker, message)));
  }

  /** Sends to the connected ones of {@code workers}, and removes the others from the set. */
  public void multicastMessage(Set<RegisteredWorker> workers, CoordinatorMessage message) {
    workers.removeIf(worker -> worker.hasCondition(RegisteredWorker.Condition.DISCONNECTED));
    if (!workers.isEmpty()) {
      issueCommand(
          new Command.SendMessage(
              workers.stream().map(RegisteredWorker::getConnectionId).toList(), message));
    }
  }

  public void runWhenDurable(Runnable action) {
    holdAction(outbox.getEmittedRecordCount(), action);
  }

  private static Command createCommand(RegisteredWorker worker, CoordinatorMessage message) {
    return new Command.SendMessage(List.of(worker.getConnectionId()), message);
  }

  private void holdAction(long recordCount, Runnable action) {
    if (heldActions.isEmpty() && outbox.isDurable(recordCount)) {
      action.run();
    } else {
      heldActions.add(new HeldAction(recordCount, action));
      outbox.addBlockedChannel(this);
    }
  }

  /** Runs the actions whose records are durable, and returns whether none is left. */
  boolean releaseActions() {
    while (!heldActions.isEmpty() && outbox.isDurable(heldActions.getFirst().recordCount())) {
      heldActions.removeFirst().action().run();
    }
    return heldActions.isEmpty();
  }
}
