package io.lineal.functions.catalog;

import io.lineal.core.plan.Determinism;
import io.lineal.functions.kernel.Arguments;
import io.lineal.functions.kernel.Kernel;
import io.lineal.functions.kernel.Kernels;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** Related functions, which are loaded together. All overloads of a name are in one family. */
public final class FunctionFamily {
  private final String title;
  private final List<Overload> overloads = new ArrayList<>();

  public FunctionFamily(String title) {
    this.title = title;
  }

  /**
   * Adds an overload. Among overloads with equally cheap implicit casts, the first one is chosen.
   *
   * @param signature the name followed by a {@link SignaturePattern}
   */
  public Overload define(String signature, FunctionProperties properties) {
    return register(new Overload(signature, properties, null));
  }

  /** Adds an overload of an aggregate. */
  public Overload defineAggregate(
      String signature,
      Determinism determinism,
      EmptyResult emptyResult,
      FunctionProperties.Trait... traits) {
    return register(
        new Overload(
            signature, FunctionProperties.createFallible(determinism).with(traits), emptyResult));
  }

  private Overload register(Overload overload) {
    overloads.add(overload);
    return overload;
  }

  /** Adds an overload whose result is stored as a long. */
  public Overload defineLong(
      String signature,
      FunctionProperties properties,
      ToLongFunction<Arguments> function,
      String... aliases) {
    return defineKernel(signature, properties, Kernels.computeLong(function), aliases);
  }

  /** Adds an overload that writes a string or binary result. */
  public Overload defineBytes(
      String signature,
      FunctionProperties properties,
      Kernels.BytesFunction function,
      String... aliases) {
    return defineKernel(signature, properties, Kernels.computeBytes(function), aliases);
  }

  /** Adds an overload with a boxed result. */
  public Overload defineObject(
      String signature,
      FunctionProperties properties,
      Function<Arguments, @Nullable Object> function,
      String... aliases) {
    return defineKernel(signature, properties, Kernels.computeObject(function), aliases);
  }

  private Overload defineKernel(
      String signature, FunctionProperties properties, Kernel kernel, String... aliases) {
    Overload overload = define(signature, properties).addAliases(aliases);
    overload.implementKernel(kernel);
    return overload;
  }

  public String getTitle() {
    return title;
  }

  public List<Overload> getOverloads() {
    return overloads;
  }

  /** Returns the functions by lower-case name, with aliases and {@code try_} variants. */
  public Map<String, SqlFunction> indexFunctions() {
    Map<String, SqlFunction> functions = new HashMap<>();
    for (Overload overload : overloads) {
      SqlFunction function = addOverload(functions, overload.getName(), false, overload);
      for (String alias : overload.getAliases()) {
        functions.put(alias, function);
      }
      String tryName = overload.getTryName();
      if (tryName != null) {
        addOverload(functions, tryName, true, overload);
      }
    }
    return functions;
  }

  private static SqlFunction addOverload(
      Map<String, SqlFunction> functions, String name, boolean nullOnError, Overload overload) {
    SqlFunction function =
        functions.computeIfAbsent(name, _ -> new SqlFunction(name, nullOnError, new ArrayList<>()));
    function.overloads().add(overload);
    return function;
  }
}
