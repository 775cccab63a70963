package io.lineal.execution.window;

import io.lineal.core.column.Column;

/** Evaluates one window call for one task, whose pages it receives in order. */
interface WindowFunction {
  Column evaluate(WindowPage page);
}
