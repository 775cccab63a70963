package io.lineal.functions.catalog;

import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import io.lineal.core.expression.Expression;
import io.lineal.core.plan.Determinism;
import io.lineal.core.type.DataType;
import io.lineal.core.type.TypeKind;
import io.lineal.functions.expression.Node;
import io.lineal.functions.kernel.CallSite;
import io.lineal.functions.kernel.Kernel;
import io.lineal.functions.kernel.KernelNode;
import io.lineal.functions.type.CastPolicy;
import io.lineal.functions.type.TypeCoercion;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** One signature of a function. A family configures it and ends with an implement method. */
public final class Overload {
  private final String signature;

  /** Each batch resolves its calls again. Threads may race, since a record's fields are final. */
  private @Nullable SignaturePattern parsedSignature;

  private FunctionProperties properties;
  private final @Nullable EmptyResult emptyResult;
  private final List<String> aliases = new ArrayList<>();
  private @Nullable String tryName;
  private @Nullable Resolver resolver;
  private @Nullable Function<List<Expression>, DataType> resultRule;
  private int maxCastCost = TypeCoercion.NO_IMPLICIT_CAST - 1;
  private final Map<Integer, CastPolicy> castPolicies = new HashMap<>();
  private Predicate<List<DataType>> isRefused = _ -> false;
  private boolean acceptsNulls;
  private boolean refusesMaps;
  private @Nullable Function<CallSite, Node> nodeFactory;
  private @Nullable AggregateFactory aggregateFactory;

  Overload(String signature, FunctionProperties properties, @Nullable EmptyResult emptyResult) {
    this.signature = signature;
    this.properties = Objects.requireNonNull(properties, "properties");
    this.emptyResult = emptyResult;
  }

  /** Adds names for the function with all its overloads. */
  public Overload addAliases(String... names) {
    aliases.addAll(List.of(names));
    return this;
  }

  /** Adds a name under which this overload gives NULL instead of an error. */
  public Overload addTryVariant(String name) {
    tryName = name;
    return this;
  }

  /** Replaces the signature's type rules; the signature then only documents them. */
  public Overload resolveWith(Resolver newResolver) {
    resolver = newResolver;
    return this;
  }

  /** Derives the result type from the arguments, before they are cast. */
  public Overload deriveResult(Function<List<Expression>, DataType> rule) {
    resultRule = rule;
    return this;
  }

  /** Refuses implicit casts that lose information, such as TIMESTAMP to DATE. */
  public Overload requireWidening() {
    maxCastCost = TypeCoercion.MAX_WIDENING_COST;
    return this;
  }

  /** Declares the parameters that Spark never casts to. See {@link CastPolicy#LOSSLESS}. */
  public Overload requireLosslessCasts(int... parameterIndexes) {
    for (int index : parameterIndexes) {
      castPolicies.put(index, CastPolicy.LOSSLESS);
    }
    return this;
  }

  /** For two arguments that Spark only promotes. See {@link CastPolicy#PROMOTION}. */
  public Overload requirePromotion() {
    castPolicies.putAll(Map.of(0, CastPolicy.PROMOTION, 1, CastPolicy.PROMOTION));
    return this;
  }

  /** Refuses combinations of argument types, before their casts, that the signature permits. */
  public Overload refuseTypes(Predicate<List<DataType>> predicate) {
    isRefused = isRefused.or(predicate);
    return this;
  }

  /** For a function that compares or hashes values, which would expose the order of a map. */
  public Overload refuseMaps() {
    refusesMaps = true;
    return this;
  }

  /** Raises SQL_INVALID for parameter types that a new plan must not have. */
  public void checkBinding(Binding binding) {
    DataType result = binding.resultType();
    if ((refusesMaps && binding.argumentTypes().stream().anyMatch(TypeCoercion::containsMap))
        || (result.kind() == TypeKind.MAP && TypeCoercion.containsMap(result.getKeyType()))) {
      throw new LinealException(
          ErrorCode.SQL_INVALID,
          "%s cannot compare or hash a MAP, whose entries have no order. Use sort_array(map_entries(m))"
              .formatted(getName()));
    }
  }

  /** Passes rows with null arguments to the kernel. */
  public Overload acceptNulls() {
    acceptsNulls = true;
    return this;
  }

  /** The kernel is shared between threads, so it must have no state. */
  public void implementKernel(Kernel kernel) {
    implementPerCall(_ -> kernel);
  }

  public void implementPerCall(Function<CallSite, Kernel> kernelFactory) {
    if (!acceptsNulls) {
      properties = properties.with(FunctionProperties.Trait.PROPAGATES_NULL);
    }
    implementNode(site -> new KernelNode(site, kernelFactory.apply(site), acceptsNulls));
  }

  /** For a function that evaluates its arguments lazily or keeps their encoding. */
  public void implementNode(Function<CallSite, Node> factory) {
    nodeFactory = factory;
  }

  public void implementAggregate(AggregateFactory factory) {
    aggregateFactory = factory;
  }

  public String getName() {
    return signature.substring(0, signature.indexOf('('));
  }

  public String getSignature() {
    return signature;
  }

  public Determinism getDeterminism() {
    return properties.determinism();
  }

  public FunctionProperties getProperties() {
    return properties;
  }

  /** Returns null for a scalar function. */
  public @Nullable EmptyResult getEmptyResult() {
    return emptyResult;
  }

  public List<String> getAliases() {
    return aliases;
  }

  public @Nullable String getTryName() {
    return tryName;
  }

  public boolean isAggregate() {
    return emptyResult != null;
  }

  public Node createNode(CallSite site) {
    return Objects.requireNonNull(nodeFactory, signature).apply(site);
  }

  public AggregateFactory getAggregateFactory() {
    return Objects.requireNonNull(aggregateFactory, signature);
  }

  /** Returns null unless every argument has a permitted implicit cast to its parameter. */
  @Nullable Binding bindArguments(List<Expression> arguments) {
    Binding binding = resolver == null ? bindPattern(arguments) : resolver.bindArguments(arguments);
    if (binding == null) {
      return null;
    }
    List<DataType> types = arguments.stream().map(Expression::type).toList();
    for (int i = 0; i < types.size(); i++) {
      if (!permitsCast(i, types.get(i), binding.argumentTypes().get(i))) {
        return null;
      }
    }
    return isRefused.test(types) ? null : binding;
  }

  private boolean permitsCast(int parameterIndex, DataType source, DataType target) {
    CastPolicy policy = castPolicies.get(parameterIndex);
    return TypeCoercion.getImplicitCastCost(source, target) <= maxCastCost
        && (policy == null || policy.permitsCast(source, target));
  }

  private @Nullable Binding bindPattern(List<Expression> arguments) {
    SignaturePattern pattern = parsedSignature;
    if (pattern == null) {
      pattern = SignaturePattern.parse(signature);
      parsedSignature = pattern;
    }
    List<DataType> types = pattern.bindParameters(arguments);
    if (types == null) {
      return null;
    }
    return new Binding(
        types, resultRule == null ? pattern.bindResult(arguments) : resultRule.apply(arguments));
  }
}
