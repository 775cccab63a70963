package io.lineal.functions.expression;

import io.lineal.core.column.Column;
import io.lineal.core.error.ErrorSite;
import io.lineal.core.error.LinealException;

/** Attributes the errors of a call to its span of the script, for one method call per page. */
public record ErrorSiteNode(Node call, ErrorSite site) implements Node {
  @Override
  public Column evaluate(EvaluationFrame frame) {
    try {
      return call.evaluate(frame);
    } catch (LinealException e) {
      throw e.attributeTo(site);
    }
  }

  @Override
  public int selectRows(EvaluationFrame frame, int[] rows) {
    try {
      return call.selectRows(frame, rows);
    } catch (LinealException e) {
      throw e.attributeTo(site);
    }
  }
}
