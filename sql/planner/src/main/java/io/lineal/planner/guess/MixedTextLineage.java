package io.lineal.planner.guess;

import io.lineal.core.expression.Expression;
import io.lineal.core.expression.Expression.Call;
import io.lineal.core.expression.Expression.ColumnReference;
import io.lineal.core.expression.Expression.Literal;
import io.lineal.core.expression.Lambdas;
import io.lineal.core.file.SchemaGuesses.MixedText;
import io.lineal.core.type.DataType;
import io.lineal.core.type.Field;
import io.lineal.core.type.Layout;
import io.lineal.core.type.TypeKind;
import io.lineal.planner.logical.Expressions;
import io.lineal.planner.logical.Lists;
import io.lineal.planner.logical.LogicalNode;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.IntStream;

/** Finds the strings within a value that derive from a table's {@link MixedText}. */
final class MixedTextLineage {
  /** A table's column or nested field. */
  record Source(String tableName, String path, MixedText text) {}

  /**
   * A string within a value.
   *
   * @param fieldIndexes the struct fields that lead to it. An array counts as its element, and a
   *     map as a struct of key and value
   * @param isUnchanged whether it has only values of {@code source}
   */
  record Occurrence(Source source, List<Integer> fieldIndexes, boolean isUnchanged) {
    Occurrence moveTo(List<Integer> newFieldIndexes) {
      return new Occurrence(source, newFieldIndexes, isUnchanged);
    }

    Occurrence markChanged() {
      return new Occurrence(source, fieldIndexes, false);
    }
  }

  /** Their result is meant as text, also if the argument is a number. */
  private static final Set<String> ENCODING_FUNCTIONS =
      Set.of("lpad", "md5", "sha1", "sha2", "hex", "base64", "typeof");

  /** With one argument of text, these return only that argument's values. */
  private static final Set<String> SELECTING_FUNCTIONS =
      Set.of("min", "max", "first", "last", "lag", "lead", "collect_list", "collect_set");

  private final Map<ColumnReference, List<Expression>> definitionsByColumn = new HashMap<>();
  private final Map<ColumnReference, List<Occurrence>> occurrencesByColumn = new HashMap<>();

  /** {@code nodes} are all operators of a script, each before its inputs. */
  MixedTextLineage(List<LogicalNode> nodes) {
    nodes.forEach(this::addNode);
    // Resolving the inputs first keeps the recursion shallow in a long chain of views.
    nodes.reversed().forEach(node -> node.getDefinedColumns().forEach(this::resolveColumn));
  }

  /** Returns the aggregate and window calls of {@code node}, one per defined column. */
  static List<Call> listCalls(LogicalNode node) {
    return switch (node) {
      case LogicalNode.Aggregate aggregate ->
          Lists.map(
              aggregate.aggregations(),
              call -> createCall(call.signature().name(), call.arguments(), call.column()));
      case LogicalNode.Window window ->
          Lists.map(
              window.functions(), call -> createCall(call.name(), call.arguments(), call.column()));
      default -> List.of();
    };
  }

  /** {@code parameters} has the occurrences in the parameters of the enclosing lambdas. */
  List<Occurrence> findOccurrences(Expression value, Map<Expression, List<Occurrence>> parameters) {
    return switch (value) {
      case Literal _ -> List.of();
      case ColumnReference column -> resolveColumn(column);
      case Call call when Lambdas.isParameter(call) -> parameters.getOrDefault(call, List.of());
      case Call call -> findInCall(call, parameters);
    };
  }

  /** Adds the parameters of {@code lambda}, each of which can take any argument of {@code call}. */
  Map<Expression, List<Occurrence>> bindParameters(
      Call call, Expression lambda, Map<Expression, List<Occurrence>> outerParameters) {
    Map<Expression, List<Occurrence>> parameters = new HashMap<>(outerParameters);
    Lambdas.getParameters(lambda).forEach(parameters::remove);
    for (Expression argument : Lists.filter(call.arguments(), item -> !Lambdas.isLambda(item))) {
      List<Occurrence> occurrences = findOccurrences(argument, outerParameters);
      for (Expression parameter : Lambdas.getParameters(lambda)) {
        parameters.merge(
            parameter,
            convertOccurrences(occurrences, argument.type(), parameter.type()),
            Lists::concat);
      }
    }
    return parameters;
  }

  private void addNode(LogicalNode node) {
    switch (node) {
      case LogicalNode.Scan scan -> addScan(scan);
      case LogicalNode.Project _ -> addDefinitions(node.getColumns(), node.getExpressions());
      case LogicalNode.SharedRead read -> addDefinitions(read.columns(), read.sourceColumns());
      case LogicalNode.Union union ->
          union.inputColumns().forEach(columns -> addDefinitions(union.columns(), columns));
      case LogicalNode.Expand expand ->
          expand.projections().forEach(row -> addDefinitions(expand.columns(), row));
      case LogicalNode.Values values ->
          values.rows().forEach(row -> addDefinitions(values.columns(), row));
      case LogicalNode.Explode explode ->
          addDefinitions(List.of(explode.element()), List.of(explode.array()));
      default -> addDefinitions(node.getDefinedColumns(), listCalls(node));
    }
  }

  private void addDefinitions(List<ColumnReference> columns, List<? extends Expression> values) {
    for (int i = 0; i < values.size(); i++) {
      if (!values.get(i).equals(columns.get(i)) && !Expressions.isNull(values.get(i))) {
        definitionsByColumn
            .computeIfAbsent(columns.get(i), _ -> new ArrayList<>())
            .add(values.get(i));
      }
    }
  }

  private void addScan(LogicalNode.Scan scan) {
    List<Field> schema = scan.table().getSchema();
    for (int i = 0; i < scan.columns().size(); i++) {
      Field field = schema.get(scan.fields().get(i));
      occurrencesByColumn.put(
          scan.columns().get(i), findInField(scan, field.name(), field.type(), List.of()));
    }
  }

  private static List<Occurrence> findInField(
      LogicalNode.Scan scan, String path, DataType type, List<Integer> fieldIndexes) {
    MixedText text = scan.table().getGuesses().mixedTextsByPath().get(path);
    if (text != null && type.kind() == TypeKind.STRING) {
      return List.of(new Occurrence(new Source(scan.name(), path, text), fieldIndexes, true));
    }
    List<Occurrence> occurrences = new ArrayList<>();
    for (int i = 0; i < type.children().size(); i++) {
      Field child = type.children().get(i);
      List<Integer> indexes =
          type.kind() == TypeKind.STRUCT ? Lists.append(fieldIndexes, i) : fieldIndexes;
      occurrences.addAll(findInField(scan, path + "." + child.name(), child.type(), indexes));
    }
    return occurrences;
  }

  private List<Occurrence> resolveColumn(ColumnReference column) {
    List<Occurrence> occurrences = occurrencesByColumn.putIfAbsent(column, List.of());
    if (occurrences == null) {
      List<Expression> values = definitionsByColumn.getOrDefault(column, List.of());
      List<Occurrence> all = Lists.flatMap(values, value -> findOccurrences(value, Map.of()));
      occurrences =
          Lists.removeDuplicates(values.size() > 1 ? Lists.map(all, Occurrence::markChanged) : all);
      occurrencesByColumn.put(column, occurrences);
    }
    return occurrences;
  }

  private List<Occurrence> findInCall(Call call, Map<Expression, List<Occurrence>> parameters) {
    if (!containsString(call.type()) || ENCODING_FUNCTIONS.contains(call.function())) {
      return List.of();
    }
    List<Expression> arguments = call.arguments();
    List<Occurrence> occurrences = new ArrayList<>();
    switch (call.function()) {
      case "get_field" -> {
        int index = Integer.parseInt(Objects.requireNonNull(((Literal) arguments.get(1)).value()));
        for (Occurrence occurrence : findOccurrences(arguments.getFirst(), parameters)) {
          List<Integer> indexes = occurrence.fieldIndexes();
          if (indexes.getFirst() == index) {
            occurrences.add(occurrence.moveTo(indexes.subList(1, indexes.size())));
          }
        }
      }
      case "named_struct" -> {
        for (int i = 0; i < call.type().children().size(); i++) {
          for (Occurrence occurrence : findOccurrences(arguments.get(2 * i + 1), parameters)) {
            occurrences.add(occurrence.moveTo(Lists.concat(List.of(i), occurrence.fieldIndexes())));
          }
        }
      }
      case "transform" -> occurrences.addAll(findInArgument(call, arguments.getLast(), parameters));
      default -> {
        boolean isUnchanged =
            SELECTING_FUNCTIONS.contains(call.function())
                && Lists.filter(arguments, item -> containsString(item.type())).size() == 1;
        for (Expression argument : arguments) {
          findInArgument(call, argument, parameters)
              .forEach(item -> occurrences.add(isUnchanged ? item : item.markChanged()));
        }
      }
    }
    return Lists.removeDuplicates(occurrences);
  }

  /** Returns the strings of the result of {@code call} that {@code argument} can reach. */
  private List<Occurrence> findInArgument(
      Call call, Expression argument, Map<Expression, List<Occurrence>> parameters) {
    return convertOccurrences(
        Lambdas.isLambda(argument)
            ? findOccurrences(Lambdas.getBody(argument), bindParameters(call, argument, parameters))
            : findOccurrences(argument, parameters),
        argument.type(),
        call.type());
  }

  /** A string keeps its field if both types have the same strings. Otherwise it may be in any. */
  private static List<Occurrence> convertOccurrences(
      List<Occurrence> occurrences, DataType sourceType, DataType targetType) {
    if (occurrences.isEmpty()) {
      return occurrences;
    }
    List<List<Integer>> targets = listStringFields(targetType);
    return targets.equals(listStringFields(sourceType))
        ? occurrences
        : Lists.flatMap(occurrences, item -> Lists.map(targets, item.markChanged()::moveTo));
  }

  /** Returns the {@link Occurrence#fieldIndexes} of each string within {@code type}. */
  private static List<List<Integer>> listStringFields(DataType type) {
    if (type.kind() == TypeKind.STRING) {
      return List.of(List.of());
    } else if (type.getLayout() == Layout.ARRAY) {
      return listStringFields(type.getElementType());
    }
    return IntStream.range(0, type.children().size())
        .boxed()
        .flatMap(
            i ->
                listStringFields(type.children().get(i).type()).stream()
                    .map(indexes -> Lists.concat(List.of(i), indexes)))
        .toList();
  }

  private static boolean containsString(DataType type) {
    return type.kind() == TypeKind.STRING
        || type.children().stream().anyMatch(child -> containsString(child.type()));
  }

  private static Call createCall(
      String name, List<ColumnReference> arguments, ColumnReference result) {
    return new Call(name, List.copyOf(arguments), result.type(), null);
  }
}
