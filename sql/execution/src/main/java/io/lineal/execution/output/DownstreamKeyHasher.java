package io.lineal.execution.output;

import io.lineal.core.column.Column;
import io.lineal.core.column.ConstantColumn;
import io.lineal.core.column.LongColumn;
import io.lineal.core.column.Page;
import io.lineal.core.expression.Expression;
import io.lineal.execution.key.RowHasher;
import java.util.List;
import java.util.Objects;

/** Hashes columns and integer literals as a later shuffle hashes its key columns. */
final class DownstreamKeyHasher {
  private final List<Expression> keys;
  private final RowHasher hasher;

  DownstreamKeyHasher(List<Expression> keys) {
    this.keys = keys;
    hasher = new RowHasher(keys.stream().map(Expression::type).toList());
  }

  /**
   * Returns one hash per row, in an array that is valid until the next call.
   *
   * @param keyColumns one column for each key that is not a literal
   */
  long[] hashRows(Page keyColumns) {
    Column[] columns = new Column[keys.size()];
    int nextColumn = 0;
    for (int i = 0; i < columns.length; i++) {
      if (keys.get(i) instanceof Expression.Literal literal) {
        long[] value = {Long.parseLong(Objects.requireNonNull(literal.value()))};
        columns[i] = new ConstantColumn(keyColumns.rowCount(), new LongColumn(1, value, null));
      } else {
        columns[i] = keyColumns.getColumn(nextColumn++);
      }
    }
    return hasher.hashRows(new Page(keyColumns.rowCount(), columns));
  }
}
