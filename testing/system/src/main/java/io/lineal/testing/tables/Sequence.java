package io.lineal.testing.tables;

import java.util.List;

/** A seeded comparison of Lineal with Spark. */
interface Sequence {
  /** Throws {@link AssertionError} at the first difference. */
  void runSteps(int stepCount);

  /** Returns the statements that have run. */
  List<String> getLog();
}
