package io.lineal.planner.logical;

import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import io.lineal.core.expression.Expression;
import io.lineal.core.expression.Expression.ColumnReference;
import io.lineal.core.expression.SourcePosition;
import io.lineal.core.type.DataType;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Allocates column ids, and records what each column is computed from. The records outlive the
 * optimizer's rewrites, so the path to an origin names the columns as the script wrote them.
 */
public final class ColumnRegistry {
  /** The name of the columns that identify rows for seeded draws. */
  public static final String ROW_KEY_NAME = "(row key)";

  private static final int MAX_COLUMN_COUNT = 500_000;

  /**
   * The derivation of a column.
   *
   * @param name empty for a column that the script does not name
   * @param position the aggregate or window call that computes it, or null
   */
  private record Definition(
      String name, List<? extends Expression> sources, @Nullable SourcePosition position) {}

  /** The calls and columns in a definition. Each stage searches them once per inherited origin. */
  private record Inputs(Set<SourcePosition> origins, Collection<ColumnReference> columns) {}

  private final List<Definition> definitions = new ArrayList<>();
  private final Map<Integer, Inputs> inputsByIndex = new HashMap<>();

  public ColumnReference createColumn(
      String name, DataType type, List<? extends Expression> sources) {
    return addDefinition(new Definition(name, sources, null), type);
  }

  public ColumnReference createColumn(String name, Expression source) {
    return createColumn(name, source.type(), List.of(source));
  }

  public ColumnReference createAlias(ColumnReference source) {
    return createColumn(getName(source), source);
  }

  /** Creates the result column of the aggregate or window call at {@code position}. */
  public ColumnReference createResult(
      DataType type, List<? extends Expression> sources, SourcePosition position) {
    return addDefinition(new Definition("", sources, position), type);
  }

  /**
   * Returns {@code expression} if it is a column; otherwise adds an assignment that computes it.
   */
  public ColumnReference assignColumn(Expression expression, List<Assignment> assignments) {
    return assignColumn("", expression, assignments);
  }

  public ColumnReference assignColumn(
      String name, Expression expression, List<Assignment> assignments) {
    if (expression instanceof ColumnReference column) {
      return column;
    }
    for (Assignment assignment : assignments) {
      if (assignment.expression().equals(expression)) {
        return assignment.column();
      }
    }
    assignments.add(new Assignment(createColumn(name, expression), expression));
    return assignments.getLast().column();
  }

  /** Returns whether an aggregate or window call computes {@code column}. */
  public boolean isCallResult(ColumnReference column) {
    return definitions.get(column.index()).position() != null;
  }

  public boolean isHalfFull() {
    return definitions.size() >= MAX_COLUMN_COUNT / 2;
  }

  public boolean isRowKey(ColumnReference column) {
    return getName(column).equals(ROW_KEY_NAME);
  }

  public String getName(ColumnReference column) {
    return definitions.get(column.index()).name();
  }

  /** Returns the names of the columns that are not computed, such as those of tables. */
  public Set<String> listLeafNames() {
    return definitions.stream()
        .filter(definition -> definition.sources().isEmpty() && definition.position() == null)
        .map(Definition::name)
        .collect(Collectors.toSet());
  }

  /** Returns the values from which {@code column} is computed. */
  public List<? extends Expression> getSources(ColumnReference column) {
    return definitions.get(column.index()).sources();
  }

  /** Returns the columns from which {@code column} is computed. */
  public Collection<ColumnReference> getSourceColumns(ColumnReference column) {
    return Expressions.getColumns(getSources(column));
  }

  /**
   * Returns the column names through which the call at {@code origin} reaches one of {@code
   * columns}, nearest first; empty if it reaches none.
   */
  public List<String> findPath(Collection<ColumnReference> columns, SourcePosition origin) {
    BitSet visited = new BitSet();
    Deque<String> path = new ArrayDeque<>();
    for (ColumnReference column : columns) {
      if (searchPath(column, origin, visited, path)) {
        break;
      }
    }
    return List.copyOf(path);
  }

  private boolean searchPath(
      ColumnReference column, SourcePosition origin, BitSet visited, Deque<String> path) {
    if (visited.get(column.index())) {
      return false;
    }
    visited.set(column.index());
    Definition definition = definitions.get(column.index());
    Inputs inputs = inputsByIndex.computeIfAbsent(column.index(), _ -> findInputs(definition));
    boolean found = inputs.origins().contains(origin);
    for (ColumnReference source : inputs.columns()) {
      found = found || searchPath(source, origin, visited, path);
    }
    // A select item without an alias is named after its text, which the origin already shows.
    boolean named = !definition.name().isEmpty() && !definition.name().endsWith(")");
    if (found && named && !definition.name().equals(path.peekFirst())) {
      path.addFirst(definition.name());
    }
    return found;
  }

  private static Inputs findInputs(Definition definition) {
    Set<SourcePosition> origins = new HashSet<>();
    if (definition.position() != null) {
      origins.add(definition.position());
    }
    Expressions.findVolatileCalls(definition.sources())
        .forEach(call -> origins.add(Objects.requireNonNull(call.callId()).position()));
    return new Inputs(origins, Expressions.getColumns(definition.sources()));
  }

  private ColumnReference addDefinition(Definition definition, DataType type) {
    if (definitions.size() == MAX_COLUMN_COUNT) {
      throw new LinealException(
          ErrorCode.SQL_UNSUPPORTED,
          "The script expands to more than "
              + MAX_COLUMN_COUNT
              + " columns; split it into several jobs");
    }
    definitions.add(definition);
    return new ColumnReference(definitions.size() - 1, type);
  }
}
