package io.lineal.functions.expression;

import io.lineal.core.column.Column;
import io.lineal.core.column.DictionaryColumn;
import io.lineal.core.column.FlatColumn;
import io.lineal.core.column.Int128Column;
import io.lineal.core.column.LongColumn;
import io.lineal.core.column.Page;
import io.lineal.core.task.Cancellation;
import java.util.Arrays;
import java.util.List;

/**
 * A lambda argument, which its function applies to a page of elements at a time.
 *
 * @param body reads the parameters, then the captured columns
 */
public record LambdaNode(int parameterCount, List<Node> captures, PageProjector body)
    implements Node {
  @Override
  public Column evaluate(EvaluationFrame frame) {
    throw new IllegalStateException("A lambda has no value; call applyBody with its parameters");
  }

  /** Returns a node that applies the body to {@code value}, which it evaluates once per row. */
  public Node bindParameter(Node value) {
    return frame ->
        applyBody(frame, Selections.selectAll(frame.getRowCount()), value.evaluate(frame));
  }

  /**
   * Returns one value per row of {@code parameters}, of which the lambda may declare only the
   * first.
   *
   * @param frameRows the row of {@code frame} to which each of those rows belongs
   */
  public Column applyBody(EvaluationFrame frame, int[] frameRows, Column... parameters) {
    // Nested lambdas multiply the work per page without bound.
    Cancellation.checkCancelled();
    int rowCount = parameters[0].rowCount();
    Column[] inputs = Arrays.copyOf(parameters, parameterCount + captures.size());
    for (int i = 0; i < captures.size(); i++) {
      // A view keeps a captured string or array from being copied once per element.
      Column captured = captures.get(i).evaluate(frame);
      inputs[parameterCount + i] =
          captured instanceof FlatColumn flat
                  && !(flat instanceof LongColumn || flat instanceof Int128Column)
              ? new DictionaryColumn(rowCount, frameRows, flat)
              : captured.gatherRows(frameRows, 0, rowCount);
    }
    return body.projectPage(new Page(rowCount, inputs)).getColumn(0);
  }
}
