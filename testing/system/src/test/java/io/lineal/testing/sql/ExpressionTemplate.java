package io.lineal.testing.sql;

import io.lineal.core.plan.Determinism;
import io.lineal.functions.BuiltInFunctions;
import io.lineal.functions.catalog.FunctionFamily;
import io.lineal.functions.catalog.Overload;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * An expression with the placeholders $0, $1 and so on.
 *
 * @param signatures the declared parameter types of each overload, which guide the sampling
 */
record ExpressionTemplate(String family, String text, List<List<String>> signatures) {
  private static final Pattern PLACEHOLDER = Pattern.compile("\\$(\\d)");
  private static final int MAX_REPEATED_PARAMETERS = 3;

  /** The functions whose result depends on the clock. */
  private static final Set<String> CLOCK_FUNCTIONS =
      Set.of("current_date", "current_timestamp", "localtimestamp", "unix_timestamp");

  /** Returns each scalar function of the registry under all its names, and templates.txt. */
  static List<ExpressionTemplate> listTemplates() {
    Map<String, ExpressionTemplate> templates = new LinkedHashMap<>();
    for (int i = 0; i < BuiltInFunctions.FAMILY_COUNT; i++) {
      FunctionFamily family = BuiltInFunctions.createFamily(i);
      family.indexFunctions().entrySet().stream()
          .sorted(Map.Entry.comparingByKey())
          .forEach(
              entry ->
                  entry.getValue().overloads().stream()
                      .filter(overload -> !overload.isAggregate())
                      .filter(overload -> overload.getDeterminism() == Determinism.DETERMINISTIC)
                      .forEach(
                          overload ->
                              addCalls(templates, family.getTitle(), entry.getKey(), overload)));
    }
    for (String line : SampleValues.readLines("templates.txt")) {
      String[] fields = line.split(" :: ", -1);
      List<String> parameters = fields.length > 2 ? List.of(fields[2].split(", ", -1)) : List.of();
      addTemplate(templates, fields[0], fields[1], parameters);
    }
    return List.copyOf(templates.values());
  }

  private static void addCalls(
      Map<String, ExpressionTemplate> templates, String family, String name, Overload overload) {
    String signature = overload.getSignature();
    String list = signature.substring(signature.indexOf('(') + 1, signature.lastIndexOf(") -> "));
    if (list.contains("->") || (list.isEmpty() && CLOCK_FUNCTIONS.contains(overload.getName()))) {
      return;
    }
    List<String> declared =
        list.isEmpty() ? List.of() : List.of(list.replaceAll("<K, V>+", "").split(", ", -1));
    int minCount = (int) declared.stream().filter(type -> !type.matches(".*[?.]")).count();
    int maxCount = declared.size() + (list.contains("...") ? MAX_REPEATED_PARAMETERS - 2 : 0);
    for (int count = minCount; count <= maxCount; count++) {
      List<String> parameters =
          IntStream.range(0, count)
              .mapToObj(i -> declared.get(Math.min(i, declared.size() - 1)).replaceAll("[?.]", ""))
              .toList();
      addTemplate(templates, family, formatCall(name, count), parameters);
    }
  }

  private static String formatCall(String name, int count) {
    if (!Character.isLetter(name.charAt(0)) && (count == 1 || count == 2)) {
      return count == 1 ? name + " $0" : "$0 " + name + " $1";
    }
    return IntStream.range(0, count)
        .mapToObj(i -> "$" + i)
        .collect(Collectors.joining(", ", name + "(", ")"));
  }

  private static void addTemplate(
      Map<String, ExpressionTemplate> templates, String family, String text, List<String> types) {
    templates
        .computeIfAbsent(text, _ -> new ExpressionTemplate(family, text, new ArrayList<>()))
        .signatures
        .add(types);
  }

  int getParameterCount() {
    return PLACEHOLDER
        .matcher(text)
        .results()
        .mapToInt(match -> Integer.parseInt(match.group(1)) + 1)
        .max()
        .orElse(0);
  }

  String fillPlaceholders(IntFunction<String> arguments) {
    return PLACEHOLDER
        .matcher(text)
        .replaceAll(
            match -> Matcher.quoteReplacement(arguments.apply(Integer.parseInt(match.group(1)))));
  }
}
