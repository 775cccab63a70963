package io.lineal.functions.catalog;

import io.lineal.core.plan.Determinism;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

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
  public Overload define(String signature, Determinism determinism) {
    Overload overload = new Overload(signature, determinism);
    overloads.add(overload);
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
