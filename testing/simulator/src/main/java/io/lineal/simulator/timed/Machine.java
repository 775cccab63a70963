package io.lineal.simulator.timed;

import io.lineal.simulator.engine.PausableExecutor;
import io.lineal.simulator.engine.VirtualEventLoop;
import java.util.List;

/** The resources of one worker, and the faults that change them. */
final class Machine {
  private static final long STOP_PERIOD_MILLIS = 1000;
  private static final long STOP_MILLIS = 900;

  final PausableExecutor process;
  final Bandwidth ingress;
  final Bandwidth egress;

  /** Its units are CPU seconds. */
  final Bandwidth processor;

  private final VirtualEventLoop loop;

  /** Its units are seconds. */
  private final Bandwidth diskTime;

  /** Serves nothing. It stands for the connections that a fault has cut. */
  private final Bandwidth cutLink;

  private Hardware.Disk disk;
  private double cpuTimeFactor = 1;
  private boolean impaired;
  private boolean cutInbound;
  private boolean cutOutbound;
  private boolean cutFromOtherSide;
  private boolean cutFromStore;

  Machine(VirtualEventLoop loop, Hardware hardware) {
    this.loop = loop;
    this.process = new PausableExecutor(loop);
    this.ingress = new Bandwidth(loop, hardware.linkBytesPerSecond());
    this.egress = new Bandwidth(loop, hardware.linkBytesPerSecond());
    this.processor = new Bandwidth(loop, 1, hardware.slotCount());
    this.diskTime = new Bandwidth(loop, 1);
    this.cutLink = new Bandwidth(loop, 0);
    this.disk = hardware.disk();
  }

  double getCpuTimeFactor() {
    return cpuTimeFactor;
  }

  boolean isImpaired() {
    return impaired;
  }

  boolean canReachStore() {
    return !cutFromStore;
  }

  boolean canReachPeers() {
    return !cutOutbound;
  }

  /** Returns whether {@code reader} receives nothing from this machine now. */
  boolean isSilent(Machine reader) {
    return isCutFrom(reader) || !process.isRunning();
  }

  private boolean isCutFrom(Machine reader) {
    return cutInbound || reader.cutOutbound || cutFromOtherSide != reader.cutFromOtherSide;
  }

  /** Adds this machine's part of a transfer from the store. */
  ResourceOperation addStoreRead(ResourceOperation operation, double byteCount) {
    return operation.addRequest(cutFromStore ? cutLink : ingress, byteCount);
  }

  ResourceOperation addStoreWrite(ResourceOperation operation, double byteCount) {
    return operation.addRequest(cutFromStore ? cutLink : egress, byteCount);
  }

  void addDiskAccess(ResourceOperation operation, double byteCount, double readCount) {
    operation.addRequest(diskTime, disk.getBusySeconds(byteCount, readCount));
  }

  /** Adds a transfer from this machine's disk to the reader. */
  void addTransfer(
      ResourceOperation operation, Machine reader, double byteCount, double readCount) {
    addDiskAccess(operation, byteCount, readCount);
    if (reader != this) {
      operation.addRequest(isCutFrom(reader) ? cutLink : egress, byteCount);
      operation.addRequest(reader.ingress, byteCount);
    }
  }

  /**
   * Adds a transfer from all healthy workers. They serve each other equally, so a healthy reader's
   * own uplink and disk stand for theirs.
   */
  void addTransferFromPeers(ResourceOperation operation, double byteCount, double readCount) {
    operation.addRequest(cutOutbound ? cutLink : ingress, byteCount);
    if (!impaired) {
      addDiskAccess(operation.addRequest(egress, byteCount), byteCount, readCount);
    }
  }

  void stopForever() {
    impaired = true;
    process.stopForever();
    listResources().forEach(resource -> resource.setRate(0));
  }

  void injectFailure(GrayFailure failure) {
    impaired = true;
    switch (failure) {
      case LINK_10_MEGABITS -> setLinkRate(10e6 / 8);
      case LINK_25_MEGABITS -> setLinkRate(25e6 / 8);
      case DISK_2_MEBIBYTES -> disk = new Hardware.Disk(2 << 20, disk.readsPerSecond());
      case SLOW_PROCESSOR -> {
        cpuTimeFactor = 10;
        processor.setRate(1 / cpuTimeFactor);
      }
      case STOPS -> pausePeriodically();
      case CUT_INBOUND -> cutInbound = true;
      case CUT_OUTBOUND -> cutOutbound = true;
    }
  }

  /** Transfers that have begun still end. */
  void injectPartition(Partition partition) {
    cutFromStore |= partition == Partition.FROM_STORE;
    cutFromOtherSide |= partition == Partition.FROM_OTHER_WORKERS;
  }

  private void setLinkRate(double bytesPerSecond) {
    ingress.setRate(bytesPerSecond);
    egress.setRate(bytesPerSecond);
  }

  private void pausePeriodically() {
    for (Bandwidth resource : listResources()) {
      double rate = resource.getRate();
      resource.setRate(0);
      loop.scheduleAction(STOP_MILLIS, () -> resource.setRate(rate));
    }
    process.pauseFor(STOP_MILLIS);
    loop.scheduleAction(STOP_PERIOD_MILLIS, this::pausePeriodically);
  }

  private List<Bandwidth> listResources() {
    return List.of(ingress, egress, processor, diskTime);
  }
}
