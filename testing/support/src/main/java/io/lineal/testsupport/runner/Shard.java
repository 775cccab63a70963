package io.lineal.testsupport.runner;

import java.util.List;

/** The methods that one JVM runs: a part of a long class, one class, or several short classes. */
record Shard(TestModule module, String name, List<TestMethod> methods, double estimatedSeconds) {
  /** A typical process test runs a coordinator, a few workers and a client, which often wait. */
  private static final double PROCESS_TEST_CORE_COUNT = 1.5;

  private static final int PROCESS_TEST_MEMORY_GIB = 6;

  boolean hasProcessTests() {
    return methods.getFirst().isProcessTest();
  }

  double getCoreCount() {
    return hasProcessTests() ? PROCESS_TEST_CORE_COUNT : 1;
  }

  int getMemoryGib() {
    return hasProcessTests() ? PROCESS_TEST_MEMORY_GIB : TestJvm.HEAP_GIB;
  }
}
