package io.lineal.functions.kernel;

import io.lineal.core.expression.Expression;
import io.lineal.core.expression.Lambdas;
import io.lineal.core.type.DataType;
import io.lineal.functions.expression.ConstantNode;
import io.lineal.functions.expression.LetNode;
import io.lineal.functions.expression.Node;
import io.lineal.functions.expression.ShortCircuitNode;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;

/**
 * One call in a compiled expression, from which a function builds its node or kernel.
 *
 * @param arguments already cast to the function's parameter types
 * @param nodes the compiled arguments
 * @param nullOnError whether a failing row gives NULL, as in the {@code try_} variants
 */
public record CallSite(
    String name,
    List<Expression> arguments,
    List<Node> nodes,
    DataType resultType,
    Environment environment,
    boolean nullOnError,
    CompilationContext context) {
  public int getArgumentCount() {
    return arguments.size();
  }

  public DataType getType(int argument) {
    return arguments.get(argument).type();
  }

  public Node getNode(int argument) {
    return nodes.get(argument);
  }

  public boolean isConstant(int argument) {
    return nodes.get(argument) instanceof ConstantNode;
  }

  /** Returns a node that evaluates an argument once, for a body that reads it several times. */
  public Node shareArgument(int argument, UnaryOperator<Node> bodyFactory) {
    int slot = context.allocateSlot();
    return new LetNode(slot, getNode(argument), bodyFactory.apply(frame -> frame.getSlot(slot)));
  }

  /**
   * Returns the node of a call that is NULL if an argument is, and then ignores errors in the
   * arguments that Spark evaluates later. Its order is NULL literals, constants, a divisor, the
   * rest.
   */
  public Node createShortCircuit(boolean isDivision, Function<CallSite, Node> nodeFactory) {
    List<Integer> indexes = IntStream.range(0, getArgumentCount()).boxed().toList();
    List<Integer> order =
        (isDivision ? indexes.reversed() : indexes)
            .stream()
                .sorted(Comparator.comparingInt(i -> isNullLiteral(i) ? 0 : isFolded(i) ? 1 : 2))
                .toList();
    return createShortCircuit(order, order.size(), nodeFactory);
  }

  /**
   * As {@link #createShortCircuit}, for a call whose literals keep their positions. Beside a
   * variable, a constant that failed to fold is first, because Spark's optimizer raises its error.
   */
  public Node createOrderedShortCircuit(boolean isReversed, Function<CallSite, Node> nodeFactory) {
    List<Integer> indexes = IntStream.range(0, getArgumentCount()).boxed().toList();
    boolean hasVariable = !indexes.stream().allMatch(this::isConstant);
    List<Integer> order = new ArrayList<>(isReversed ? indexes.reversed() : indexes);
    order.sort(
        Comparator.comparingInt(
            i ->
                hasVariable && isFolded(i) && arguments.get(i) instanceof Expression.Call ? 0 : 1));
    return createShortCircuit(order, order.size(), nodeFactory);
  }

  /** As {@link #createShortCircuit}, for a call that is NULL if its first argument is. */
  public Node createFirstShortCircuit(Function<CallSite, Node> nodeFactory) {
    return createShortCircuit(
        IntStream.range(0, getArgumentCount()).boxed().toList(), 1, nodeFactory);
  }

  private Node createShortCircuit(
      List<Integer> order, int testedCount, Function<CallSite, Node> nodeFactory) {
    // The evaluation after an error would repeat a volatile call.
    if (!context.isDeterministic()
        || arguments.stream().anyMatch(Lambdas::isLambda)
        || order.stream().skip(1).noneMatch(i -> arguments.get(i) instanceof Expression.Call)) {
      return nodeFactory.apply(this);
    }
    List<Node> operands = new ArrayList<>(nodes);
    operands.replaceAll(
        node ->
            node instanceof ConstantNode
                ? node
                : new ShortCircuitNode.Operand(node, context.allocateSlot()));
    return new ShortCircuitNode(
        nodeFactory.apply(
            new CallSite(name, arguments, operands, resultType, environment, nullOnError, context)),
        order.stream().limit(testedCount).map(operands::get).toList(),
        resultType);
  }

  /** Inside a conditional, Spark's optimizer leaves a failing constant in its position. */
  private boolean isFolded(int argument) {
    return isConstant(argument) && !context.isInConditional();
  }

  private boolean isNullLiteral(int argument) {
    return arguments.get(argument) instanceof Expression.Literal literal && literal.value() == null;
  }

  /** Returns the site of a helper call on the first {@code count} arguments. */
  public CallSite selectArguments(int count, DataType newResultType) {
    return new CallSite(
        name,
        arguments.subList(0, count),
        nodes.subList(0, count),
        newResultType,
        environment,
        nullOnError,
        context);
  }
}
