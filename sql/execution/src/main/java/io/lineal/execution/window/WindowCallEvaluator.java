package io.lineal.execution.window;

import io.lineal.core.column.Column;

/** Evaluates one window call for one task, whose pages it receives in order. */
interface WindowCallEvaluator {
  Column evaluate(WindowPage page);
}
