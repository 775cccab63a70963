package io.lineal.simulator.model;

import io.lineal.core.message.CoordinatorMessage;
import io.lineal.core.message.WorkerMessage;
import io.lineal.simulator.engine.PausableExecutor;

/**
 * A control connection. The leader's messages keep their order. The worker's reports, after its
 * registration, are delayed, reordered and duplicated, which is more than TCP would do.
 */
final class ControlConnection {
  final long id;
  final SimulatedWorker worker;
  final SimulatedCoordinator leader;
  final PausableExecutor linkToWorker;
  final PausableExecutor linkToLeader;

  private final World world;
  private long lastCommandMillis;
  private long registrationMillis = -1;

  ControlConnection(World world, SimulatedWorker worker, SimulatedCoordinator leader) {
    this.world = world;
    this.id = world.allocateId();
    this.worker = worker;
    this.leader = leader;
    this.linkToWorker = new PausableExecutor(world.loop);
    this.linkToLeader = new PausableExecutor(world.loop);
  }

  void sendToWorker(CoordinatorMessage message) {
    long nowMillis = world.loop.getNowMillis();
    lastCommandMillis = Math.max(lastCommandMillis, nowMillis + world.drawLatencyMillis());
    linkToWorker.scheduleAction(
        lastCommandMillis - nowMillis, () -> worker.receiveMessage(this, message));
  }

  void sendToLeader(WorkerMessage message) {
    long nowMillis = world.loop.getNowMillis();
    long delayMillis = Math.max(world.drawLatencyMillis(), registrationMillis - nowMillis);
    if (registrationMillis < 0) {
      registrationMillis = nowMillis + delayMillis;
    }
    Runnable delivery = () -> leader.receiveMessage(this, message);
    linkToLeader.scheduleAction(delayMillis, delivery);
    if (world.drawChance(world.faultRates.messageDuplicate())) {
      linkToLeader.scheduleAction(delayMillis + world.random.nextLong(3000), delivery);
    }
  }

  /**
   * Loses the messages in flight.
   *
   * @param resetLeader false if the worker's machine vanished, so that the leader hears nothing
   */
  void closeConnection(boolean resetLeader) {
    if (!linkToLeader.isStopped()) {
      linkToLeader.stopForever();
      linkToWorker.stopForever();
      worker.process.scheduleAction(
          world.drawLatencyMillis(), () -> worker.handleClosedConnection(this));
      if (resetLeader) {
        leader.process.scheduleAction(
            world.drawLatencyMillis(), () -> leader.handleClosedConnection(this));
      }
    }
  }
}
