package io.lineal.table.catalog;

import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import java.util.List;
import java.util.Locale;
import java.util.function.Function;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.apache.iceberg.catalog.Namespace;
import org.apache.iceberg.catalog.TableIdentifier;

/**
 * Finds names in any letter case in a catalog that may compare them exactly. A missing name is
 * returned in lower case, so two jobs that create it in different spellings send the same request,
 * and the catalog accepts only one.
 */
public record CatalogNames(CatalogClient client) {
  private static final Pattern VALID_NAME =
      Pattern.compile("[\\p{L}\\p{N}_][\\p{L}\\p{N}_.$-]{0,127}");

  /** Returns whether {@code name} is safe as part of a path or URL. */
  public static boolean isValid(String name) {
    return VALID_NAME.matcher(name).matches();
  }

  /** Returns {@code name}, unless it is one such as {@code ..} that could leave the warehouse. */
  public static String checkName(String name) {
    if (!isValid(name)) {
      throw createInvalidNameException(name);
    }
    return name;
  }

  public static LinealException createInvalidNameException(String name) {
    return new LinealException(
        ErrorCode.INVALID_ARGUMENT,
        "The name '%s' is invalid: use at most 128 letters, digits and _ . $ -, and start with a letter, digit or _"
            .formatted(name));
  }

  /** Returns {@code levels} in the spelling of their longest existing prefix. */
  Namespace findNamespace(List<String> levels) {
    Namespace exact = createNamespace(levels);
    if (client.loadNamespace(exact) != null) {
      return exact;
    }
    List<Namespace> matches = listSpellings(levels);
    return matches.isEmpty()
        ? appendLevel(
            findNamespace(levels.subList(0, levels.size() - 1)),
            levels.getLast().toLowerCase(Locale.ROOT))
        : selectMatch(exact, matches);
  }

  public TableIdentifier findTable(List<String> parts) {
    TableIdentifier exact = createIdentifier(parts);
    if (client.openTable(exact).loadMetadata() != null) {
      return exact;
    }
    List<Namespace> namespaces = listSpellings(parts.subList(0, parts.size() - 1));
    // A token may be permitted to list tables but not namespaces.
    return searchNamespaces(
        exact,
        namespaces.isEmpty() ? List.of(exact.namespace()) : namespaces,
        client::listTablesAndPlaceholders);
  }

  public TableIdentifier findView(Namespace namespace, String name) {
    TableIdentifier exact = TableIdentifier.of(namespace, name);
    return client.loadView(exact) != null
        ? exact
        : searchNamespaces(exact, List.of(namespace), client::listViews);
  }

  public static List<String> splitName(String name) {
    return List.of(name.split("\\.", -1));
  }

  /** Returns the same text for all spellings of a name. */
  public static String createKey(List<String> parts) {
    return String.join(".", parts).toLowerCase(Locale.ROOT);
  }

  public static Namespace createNamespace(List<String> levels) {
    return Namespace.of(levels.toArray(String[]::new));
  }

  public static TableIdentifier createIdentifier(List<String> parts) {
    return TableIdentifier.of(parts.toArray(String[]::new));
  }

  public static List<String> listParts(TableIdentifier identifier) {
    return List.of(appendLevel(identifier.namespace(), identifier.name()).levels());
  }

  public static Namespace appendLevel(Namespace parent, String level) {
    return createNamespace(Stream.concat(Stream.of(parent.levels()), Stream.of(level)).toList());
  }

  /** {@code identifier} is NAMESPACE.TABLE. Unless {@code isExact}, any letter case matches. */
  public CatalogTable openTable(String identifier, boolean isExact) {
    List<String> parts = splitName(identifier);
    if (parts.size() < 2 || parts.contains("")) {
      throw new LinealException(
          ErrorCode.INVALID_ARGUMENT,
          "Table %s needs a definition like https://HOST/PATH?table=NAMESPACE.TABLE"
              .formatted(identifier));
    }
    return client.openTable(isExact ? createIdentifier(parts) : findTable(parts));
  }

  private static TableIdentifier searchNamespaces(
      TableIdentifier exact, List<Namespace> namespaces, Function<Namespace, List<String>> lister) {
    List<TableIdentifier> matches =
        namespaces.stream()
            .flatMap(
                parent ->
                    findEntries(lister, parent, exact.name())
                        .map(name -> TableIdentifier.of(parent, name)))
            .toList();
    return matches.isEmpty()
        ? TableIdentifier.of(
            selectMatch(exact.namespace(), namespaces), exact.name().toLowerCase(Locale.ROOT))
        : selectMatch(exact, matches);
  }

  private List<Namespace> listSpellings(List<String> levels) {
    List<Namespace> matches = List.of(Namespace.empty());
    for (String level : levels) {
      matches =
          matches.stream()
              .flatMap(
                  parent ->
                      findEntries(client::listNamespaces, parent, level)
                          .map(name -> appendLevel(parent, name)))
              .toList();
    }
    return matches;
  }

  /** A name that the token may not list can only be found in its exact spelling. */
  private static Stream<String> findEntries(
      Function<Namespace, List<String>> lister, Namespace parent, String name) {
    try {
      return lister.apply(parent).stream().filter(name::equalsIgnoreCase);
    } catch (LinealException e) {
      if (e.getCode() != ErrorCode.ACCESS_DENIED) {
        throw e;
      }
      return Stream.empty();
    }
  }

  private static <T> T selectMatch(T exact, List<T> matches) {
    if (matches.size() > 1 && !matches.contains(exact)) {
      throw new LinealException(
          ErrorCode.INVALID_ARGUMENT,
          "The name %s matches %s; use the exact spelling, or choose one with --table"
              .formatted(exact, matches));
    }
    return matches.size() > 1 ? exact : matches.getFirst();
  }
}
