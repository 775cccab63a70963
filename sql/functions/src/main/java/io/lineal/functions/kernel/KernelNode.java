package io.lineal.functions.kernel;

import io.lineal.core.column.Column;
import io.lineal.core.column.FlatColumn;
import io.lineal.core.type.DataType;
import io.lineal.functions.expression.EvaluationFrame;
import io.lineal.functions.expression.Flattener;
import io.lineal.functions.expression.Node;
import io.lineal.functions.value.ColumnOperations;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;

/** Evaluates and flattens the arguments of a call, then runs its kernel. */
public final class KernelNode implements Node {
  private final List<Node> nodes;
  private final Kernel kernel;
  private final boolean acceptsNulls;
  private final Flattener[] flatteners;
  private final Arguments arguments;

  /** Unless {@code acceptsNulls} is set, a null argument gives a null result. */
  public KernelNode(CallSite site, Kernel kernel, boolean acceptsNulls) {
    this(site, site.nodes(), kernel, acceptsNulls);
  }

  /**
   * Returns a call whose kernel gets one more argument: the result of a preparation step on the
   * leading arguments, which is shared with the other calls of this function on the same ones.
   */
  public static Node createPrepared(
      CallSite site,
      int leadingCount,
      DataType preparedType,
      Function<CallSite, Kernel> preparation,
      Kernel kernel) {
    List<Node> nodes = new ArrayList<>(site.nodes());
    for (int i = 0; i < leadingCount; i++) {
      Node argument = nodes.get(i);
      if (!site.isConstant(i)) {
        nodes.set(
            i,
            site.context()
                .shareNode(
                    site.arguments().get(i), () -> frame -> argument.evaluate(frame).flatten()));
      }
    }
    CallSite leading = site.selectArguments(leadingCount, preparedType);
    List<Node> leadingNodes = List.copyOf(nodes.subList(0, leadingCount));
    nodes.add(
        site.context()
            .shareNode(
                List.of(site.name(), leading.arguments()),
                () -> new KernelNode(leading, leadingNodes, preparation.apply(leading), false)));
    return new KernelNode(site, nodes, kernel, false);
  }

  private KernelNode(CallSite site, List<Node> nodes, Kernel kernel, boolean acceptsNulls) {
    this.nodes = nodes;
    this.kernel = kernel;
    this.acceptsNulls = acceptsNulls;
    flatteners = new Flattener[nodes.size()];
    for (int i = 0; i < flatteners.length; i++) {
      flatteners[i] = new Flattener();
    }
    arguments = new Arguments(site, nodes.size());
  }

  @Override
  public Column evaluate(EvaluationFrame frame) {
    int rowCount = frame.getRowCount();
    boolean[] skippedRows = null;
    for (int i = 0; i < flatteners.length; i++) {
      FlatColumn column = flatteners[i].flattenColumn(nodes.get(i).evaluate(frame));
      arguments.setColumn(i, column);
      if (!acceptsNulls) {
        skippedRows = ColumnOperations.mergeNulls(skippedRows, column.nulls(), rowCount);
      }
    }
    arguments.startPage(rowCount, skippedRows);
    return kernel.computeColumn(arguments);
  }
}
