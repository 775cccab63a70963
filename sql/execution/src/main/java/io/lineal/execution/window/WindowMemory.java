package io.lineal.execution.window;

import io.lineal.execution.runtime.BatchResources;
import io.lineal.execution.runtime.MemoryReservation;
import io.lineal.execution.runtime.SpillFile;

/** The memory and the spill files of one window operator, which last until its task ends. */
final class WindowMemory {
  private final BatchResources resources;
  private final MemoryReservation reservation;
  private long reservedBytes;

  WindowMemory(BatchResources resources) {
    this.resources = resources;
    reservation = resources.createReservation();
  }

  boolean tryReserve(long byteCount) {
    boolean isReserved = reservation.tryResize(reservedBytes + byteCount);
    reservedBytes += isReserved ? byteCount : 0;
    return isReserved;
  }

  /** Reserves memory for bit sets, which never spill. */
  void forceReserve(long byteCount) {
    reservedBytes += byteCount;
    reservation.forceResize(reservedBytes);
  }

  SpillFile createSpillFile() {
    return resources.createSpillFile();
  }

  void release() {
    reservedBytes = 0;
    reservation.release();
  }
}
