package io.lineal.functions;

import io.lineal.core.column.JavaValues;
import io.lineal.core.expression.Expression;
import io.lineal.core.expression.Expression.Call;
import io.lineal.core.expression.Expression.ColumnReference;
import io.lineal.core.expression.Expression.Literal;
import io.lineal.core.expression.Lambdas;
import io.lineal.core.expression.ZonedCalls;
import io.lineal.core.plan.Determinism;
import io.lineal.core.type.DataType;
import io.lineal.functions.cast.Casts;
import io.lineal.functions.cast.ColumnCasts;
import io.lineal.functions.catalog.FunctionProperties;
import io.lineal.functions.catalog.FunctionProperties.Failure;
import io.lineal.functions.catalog.FunctionProperties.Trait;
import io.lineal.functions.catalog.Overload;
import io.lineal.functions.catalog.SqlFunction;
import io.lineal.functions.expression.BloomMaskNode;
import io.lineal.functions.expression.ConstantNode;
import io.lineal.functions.expression.DictionaryNode;
import io.lineal.functions.expression.ErrorSiteNode;
import io.lineal.functions.expression.FirstRankNode;
import io.lineal.functions.expression.FlagNode;
import io.lineal.functions.expression.LambdaNode;
import io.lineal.functions.expression.Node;
import io.lineal.functions.expression.PrefilterNode;
import io.lineal.functions.expression.SharedNode;
import io.lineal.functions.expression.SingleMatchNode;
import io.lineal.functions.kernel.CallSite;
import io.lineal.functions.kernel.CompilationContext;
import io.lineal.functions.kernel.Environment;
import io.lineal.functions.scalar.KeyedHashNode;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * Compiles expressions to nodes. A deterministic subexpression is evaluated once if it is constant,
 * once per frame if it is repeated, and once per dictionary entry if it reads a single column. A
 * user function is called for each row, whatever it declares.
 */
final class ExpressionCompiler {
  /** The inputs of a subexpression are one column index or one of these. */
  private static final int NO_COLUMN = -1;

  private static final int SEVERAL_COLUMNS = -2;
  private static final int VOLATILE = -3;

  private static final Set<String> CONDITIONALS = Set.of("case", "if", "coalesce");

  private record Compiled(Node node, int inputs) {}

  private final Function<String, SqlFunction> functions;
  private final Environment environment;
  private final Map<Integer, Integer> slotsByColumn = new LinkedHashMap<>();
  private final Map<Call, Integer> useCounts = new HashMap<>();
  private final Map<Call, Compiled> sharedCalls = new HashMap<>();
  private final Map<Object, SharedNode> sharedNodes = new HashMap<>();

  /** Of the next call alone, and not of its arguments. */
  private Environment callEnvironment;

  private int slotCount;
  private boolean hasVolatileCall;
  private boolean isInConditional;

  ExpressionCompiler(Function<String, SqlFunction> functions, Environment environment) {
    this.functions = functions;
    this.environment = environment;
    this.callEnvironment = environment;
  }

  CompiledProgram compileProgram(List<Expression> expressions) {
    expressions.forEach(this::countUses);
    List<Node> nodes = new ArrayList<>();
    List<DataType> types = new ArrayList<>();
    for (Expression expression : expressions) {
      nodes.add(addDictionaryPath(expression, compileExpression(expression)));
      types.add(expression.type());
    }
    int[] inputColumns = slotsByColumn.keySet().stream().mapToInt(Integer::intValue).toArray();
    int[] inputSlots = slotsByColumn.values().stream().mapToInt(Integer::intValue).toArray();
    return new CompiledProgram(nodes, types, inputColumns, inputSlots, slotCount);
  }

  private void countUses(Expression expression) {
    if (expression instanceof Call call && useCounts.merge(call, 1, Integer::sum) == 1) {
      call.arguments().forEach(this::countUses);
    }
  }

  private Compiled compileExpression(Expression expression) {
    return switch (expression) {
      case ColumnReference reference -> {
        int slot = getColumnSlot(reference.index());
        yield new Compiled(frame -> frame.getSlot(slot), reference.index());
      }
      case Literal literal ->
          new Compiled(new ConstantNode(_ -> JavaValues.createColumn(literal)), NO_COLUMN);
      case Call call ->
          Lambdas.isLambda(call) ? compileLambda(new Closure(call)) : compileSharedCall(call);
    };
  }

  /** The body has a compiler of its own, because its rows are elements. */
  private Compiled compileLambda(Closure closure) {
    ExpressionCompiler bodyCompiler = new ExpressionCompiler(functions, environment);
    CompiledProgram body = bodyCompiler.compileProgram(List.of(closure.getBody()));
    int inputs = bodyCompiler.hasVolatileCall ? VOLATILE : NO_COLUMN;
    hasVolatileCall |= bodyCompiler.hasVolatileCall;
    List<Node> captures = new ArrayList<>();
    for (ColumnReference column : closure.getCaptures()) {
      captures.add(compileExpression(column).node());
      inputs = mergeInputs(inputs, column.index());
    }
    return new Compiled(new LambdaNode(closure.getParameterCount(), captures, body), inputs);
  }

  private Compiled compileSharedCall(Call call) {
    Compiled compiled = sharedCalls.get(call);
    if (compiled != null) {
      return compiled;
    }
    compiled =
        call.function().equals(ZonedCalls.FUNCTION) ? compileZonedCall(call) : compileCall(call);
    if (compiled.inputs() == SEVERAL_COLUMNS && FlagNode.isFlagExpression(call)) {
      compiled =
          new Compiled(new FlagNode(call, compiled.node(), this::getColumnSlot), SEVERAL_COLUMNS);
    }
    if (compiled.inputs() == NO_COLUMN) {
      return new Compiled(new ConstantNode(compiled.node()), NO_COLUMN);
    }
    if (compiled.inputs() != VOLATILE && useCounts.getOrDefault(call, 1) > 1) {
      compiled = new Compiled(new SharedNode(compiled.node(), slotCount++), compiled.inputs());
      sharedCalls.put(call, compiled);
    }
    return compiled;
  }

  private Compiled compileZonedCall(Call zoned) {
    callEnvironment = environment.withTimeZone(ZonedCalls.getZone(zoned));
    return compileCall(ZonedCalls.unwrapCall(zoned));
  }

  private Compiled compileCall(Call call) {
    if (call.function().equals("cast") && call.arguments().size() > 1) {
      return compileArguments(call, false, NO_COLUMN, ColumnCasts::createNode);
    }
    if (call.function().equals("cast") || call.function().equals("try_cast")) {
      return compileArguments(
          call, call.function().equals("try_cast"), NO_COLUMN, Casts::createNode);
    }
    if (call.function().equals("prefilter")) {
      return compileArguments(call, false, NO_COLUMN, site -> new PrefilterNode(site.getNode(0)));
    }
    if (call.function().equals("let")) {
      return compileArguments(
          call,
          false,
          NO_COLUMN,
          site -> ((LambdaNode) site.getNode(1)).bindParameter(site.getNode(0)));
    }
    if (call.function().equals("keyed_hash")) {
      // This excludes the dictionary path, whose cache assumes that arrays are never reused.
      return compileArguments(call, false, SEVERAL_COLUMNS, KeyedHashNode::new);
    }
    if (call.function().equals("bloom_mask")) {
      return compileArguments(call, false, NO_COLUMN, site -> new BloomMaskNode(site.getNode(0)));
    }
    if (call.function().equals("single_match")) {
      return compileArguments(
          call, false, NO_COLUMN, site -> new SingleMatchNode(site.getNode(0), site.getNode(1)));
    }
    if (call.function().equals("first_rank")) {
      return compileArguments(call, false, NO_COLUMN, site -> new FirstRankNode(site.getNode(0)));
    }
    if (call.function().equals("recheck")) {
      return compileExpression(call.arguments().getFirst());
    }
    SqlFunction function = functions.apply(call.function());
    SqlFunction.Resolution resolution = function.resolveOverload(call.arguments());
    List<Expression> arguments = new ArrayList<>();
    for (int i = 0; i < call.arguments().size(); i++) {
      arguments.add(
          castIfNeeded(call.arguments().get(i), resolution.binding().argumentTypes().get(i)));
    }
    // A rewrite that replaces a literal argument can change the derived type; the plan's type wins.
    Call bound =
        new Call(
            function.name(),
            arguments,
            resolution.binding().resultType(),
            call.callId(),
            call.site());
    if (!bound.type().equals(call.type())) {
      ZoneId zone = callEnvironment.timeZone();
      callEnvironment = environment;
      return compileExpression(
          castIfNeeded(
              zone.equals(environment.timeZone()) ? bound : ZonedCalls.bindZone(bound, zone),
              call.type()));
    }
    boolean isDeterministic =
        resolution.overload().getDeterminism() == Determinism.DETERMINISTIC
            && !FunctionRegistry.isUserCall(bound);
    hasVolatileCall |= !isDeterministic;
    return compileArguments(
        bound,
        function.nullOnError(),
        isDeterministic ? NO_COLUMN : VOLATILE,
        site -> createCallNode(resolution.overload(), site));
  }

  private static Node createCallNode(Overload overload, CallSite site) {
    FunctionProperties properties = overload.getProperties();
    if (properties.hasTrait(Trait.PROPAGATES_FIRST_NULL)) {
      return site.createFirstShortCircuit(overload::createNode);
    }
    if (!properties.hasTrait(Trait.PROPAGATES_NULL)
        || properties.hasTrait(Trait.EVALUATES_ALL_ARGUMENTS)) {
      return overload.createNode(site);
    }
    boolean isReversed = properties.hasTrait(Trait.EVALUATES_LAST_ARGUMENT_FIRST);
    if (isReversed || properties.hasTrait(Trait.EVALUATES_ARGUMENTS_IN_ORDER)) {
      return site.createOrderedShortCircuit(isReversed, overload::createNode);
    }
    boolean isDivision =
        site.resultType().isNumeric()
            && (properties.failure() == Failure.ON_ZERO_DIVISOR
                || properties.failure() == Failure.ON_ZERO_DIVISOR_OR_OVERFLOW);
    return site.createShortCircuit(isDivision, overload::createNode);
  }

  private Compiled compileArguments(
      Call call, boolean nullOnError, int ownInputs, Function<CallSite, Node> nodeFactory) {
    Environment siteEnvironment = callEnvironment;
    callEnvironment = environment;
    List<Compiled> arguments = new ArrayList<>();
    int inputs = ownInputs;
    boolean isCallInConditional = isInConditional;
    isInConditional |= CONDITIONALS.contains(call.function());
    for (Expression argument : call.arguments()) {
      arguments.add(compileExpression(argument));
      inputs = mergeInputs(inputs, arguments.getLast().inputs());
    }
    isInConditional = isCallInConditional;
    List<Node> nodes = new ArrayList<>();
    for (int i = 0; i < arguments.size(); i++) {
      // Only the largest subexpression of a single column needs the dictionary path.
      nodes.add(
          inputs >= 0
              ? arguments.get(i).node()
              : addDictionaryPath(call.arguments().get(i), arguments.get(i)));
    }
    CallSite site =
        new CallSite(
            call.function(),
            call.arguments(),
            nodes,
            call.type(),
            siteEnvironment,
            nullOnError,
            new Context(inputs != VOLATILE, isCallInConditional, siteEnvironment.timeZone()));
    Node node = nodeFactory.apply(site);
    return new Compiled(
        call.site().isKnown() ? new ErrorSiteNode(node, call.site()) : node, inputs);
  }

  private Node addDictionaryPath(Expression expression, Compiled compiled) {
    return expression instanceof Call && !Lambdas.isLambda(expression) && compiled.inputs() >= 0
        ? new DictionaryNode(compiled.node(), getColumnSlot(compiled.inputs()))
        : compiled.node();
  }

  private int getColumnSlot(int columnIndex) {
    return slotsByColumn.computeIfAbsent(columnIndex, _ -> slotCount++);
  }

  private static int mergeInputs(int left, int right) {
    if (left == NO_COLUMN || right == NO_COLUMN || left == right) {
      return left == NO_COLUMN ? right : left;
    }
    return left == VOLATILE || right == VOLATILE ? VOLATILE : SEVERAL_COLUMNS;
  }

  private static Expression castIfNeeded(Expression expression, DataType type) {
    return expression.type().equals(type)
        ? expression
        : new Call("cast", List.of(expression), type, null);
  }

  private final class Context implements CompilationContext {
    private final boolean isDeterministic;
    private final boolean isCallInConditional;
    private final ZoneId zone;

    Context(boolean isDeterministic, boolean isCallInConditional, ZoneId zone) {
      this.zone = zone;
      this.isDeterministic = isDeterministic;
      this.isCallInConditional = isCallInConditional;
    }

    @Override
    public boolean isInConditional() {
      return isCallInConditional;
    }

    @Override
    public boolean isDeterministic() {
      return isDeterministic;
    }

    @Override
    public int allocateSlot() {
      return slotCount++;
    }

    @Override
    public SharedNode shareNode(Object key, Supplier<Node> nodeFactory) {
      return sharedNodes.computeIfAbsent(
          List.of(isDeterministic ? zone : this, key),
          _ -> new SharedNode(nodeFactory.get(), allocateSlot()));
    }
  }
}
