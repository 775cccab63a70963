package io.lineal.functions.kernel;

import io.lineal.core.column.Column;
import io.lineal.core.column.FlatColumn;
import io.lineal.functions.expression.Columns;
import io.lineal.functions.expression.Flattener;
import io.lineal.functions.expression.Frame;
import io.lineal.functions.expression.Node;

/** Evaluates and flattens the arguments of a call, then runs its kernel. */
public final class KernelNode implements Node {
  private final CallSite site;
  private final Kernel kernel;
  private final boolean acceptsNulls;
  private final Flattener[] flatteners;
  private final Arguments arguments;

  /** Unless {@code acceptsNulls} is set, a null argument gives a null result. */
  public KernelNode(CallSite site, Kernel kernel, boolean acceptsNulls) {
    this.site = site;
    this.kernel = kernel;
    this.acceptsNulls = acceptsNulls;
    flatteners = new Flattener[site.getArgumentCount()];
    for (int i = 0; i < flatteners.length; i++) {
      flatteners[i] = new Flattener();
    }
    arguments = new Arguments(site);
  }

  @Override
  public Column evaluate(Frame frame) {
    int rowCount = frame.getRowCount();
    boolean[] skippedRows = null;
    for (int i = 0; i < flatteners.length; i++) {
      FlatColumn column = flatteners[i].flattenColumn(site.getNode(i).evaluate(frame));
      arguments.setColumn(i, column);
      if (!acceptsNulls) {
        skippedRows = Columns.mergeNulls(skippedRows, column.nulls(), rowCount);
      }
    }
    arguments.startPage(rowCount, skippedRows);
    return kernel.computeColumn(arguments);
  }
}
