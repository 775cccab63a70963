package io.lineal.table.location;

import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import io.lineal.storage.Uris;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The value of {@code --table NAME=PATH[?option=value&...]}.
 *
 * @param path a file, directory, glob, comma-separated list of those, or the URL of a catalog
 */
public record TableDefinition(String path, Map<String, String> options) {
  private static final Pattern OPTIONS_START =
      Pattern.compile("\\?(?:[A-Za-z_]+|format\\.[^/=]+)=");
  private static final Pattern DATA_DIRECTORY =
      Pattern.compile("(?i)((?:^\\?|&)data_directory=)([^&]*)");
  private static final Pattern PERCENT_ESCAPES = Pattern.compile("(?:%\\p{XDigit}{2})++");

  public static TableDefinition parseDefinition(String text) {
    int optionsIndex = findOptionsIndex(text);
    Map<String, String> options = new TreeMap<>();
    if (optionsIndex < text.length()) {
      for (String option : text.substring(optionsIndex + 1).split("&", -1)) {
        int equalsIndex = option.indexOf('=');
        if (equalsIndex < 1
            || options.put(
                    option.substring(0, equalsIndex).toLowerCase(Locale.ROOT),
                    decodePercentEscapes(option.substring(equalsIndex + 1)))
                != null) {
          throw new LinealException(
              ErrorCode.INVALID_ARGUMENT,
              "Table option '%s' is repeated or is not NAME=VALUE; write & in a value as %%26"
                  .formatted(option));
        }
      }
    }
    return new TableDefinition(text.substring(0, optionsIndex), options);
  }

  /** Returns the part of {@code text} after its path, with an absolute {@code data_directory}. */
  public static String normalizeOptions(String text) {
    TableDefinition definition = parseDefinition(text);
    if (!isRelative(definition.options.getOrDefault("data_directory", ""))) {
      // The text is part of the digest that is stored with a submission key.
      return text.substring(findOptionsIndex(text));
    }
    return DATA_DIRECTORY
        .matcher(text.substring(findOptionsIndex(text)))
        .replaceFirst(
            option ->
                Matcher.quoteReplacement(
                    option.group(1)
                        + escapeValue(Uris.normalizeUri(decodePercentEscapes(option.group(2))))));
  }

  public static void checkAbsoluteLocation(String location) {
    if (isRelative(location)) {
      throw new LinealException(
          ErrorCode.INVALID_ARGUMENT,
          "The location '%s' of a submitted job is relative; use an absolute path or a URI"
              .formatted(location));
    }
  }

  /** Returns the value of the option {@code snapshot}. */
  public @Nullable Long findSnapshotId() {
    String option = options.get("snapshot");
    try {
      return option == null ? null : Long.valueOf(option);
    } catch (NumberFormatException e) {
      throw new LinealException(
          ErrorCode.INVALID_ARGUMENT,
          "Table option snapshot=%s is not a snapshot id".formatted(option),
          e);
    }
  }

  public List<String> getUris() {
    return splitPath().stream().map(TableDefinition::normalizePattern).toList();
  }

  /** Splits the path at commas outside braces. A backslash makes the next character literal. */
  public List<String> splitPath() {
    List<String> patterns = new ArrayList<>();
    int startIndex = 0;
    int braceDepth = 0;
    for (int i = 0; i < path.length(); i++) {
      char character = path.charAt(i);
      if (character == '\\') {
        i++;
      } else if (character == '{' || character == '}') {
        braceDepth += character == '{' ? 1 : -1;
      } else if (character == ',' && braceDepth <= 0) {
        patterns.add(path.substring(startIndex, i).strip());
        startIndex = i + 1;
      }
    }
    patterns.add(path.substring(startIndex).strip());
    return patterns;
  }

  /** Returns the catalog at {@code path} in the form of {@code --warehouse}. */
  public String formatCatalogUri() {
    String warehouse = options.get("warehouse");
    return warehouse == null ? path : path + "?warehouse=" + escapeValue(warehouse);
  }

  private static String escapeValue(String value) {
    return value.replace("%", "%25").replace("&", "%26");
  }

  /** The working directory is literal text, whatever characters it has. */
  private static String normalizePattern(String pattern) {
    return Uris.normalizeUri(
        isRelative(pattern)
            ? Globs.escapeText(Path.of("").toAbsolutePath().toString()) + "/" + pattern
            : pattern);
  }

  private static boolean isRelative(String path) {
    return !path.isEmpty() && !path.matches("(?s)([a-zA-Z][a-zA-Z0-9+.-]+:)?/.*");
  }

  private static int findOptionsIndex(String text) {
    Matcher matcher = OPTIONS_START.matcher(text);
    return matcher.find() ? matcher.start() : text.length();
  }

  /** Decodes %XX. Unlike in a form, + and a % without two hexadecimal digits are literal. */
  public static String decodePercentEscapes(String value) {
    return PERCENT_ESCAPES
        .matcher(value)
        .replaceAll(
            escapes -> {
              byte[] bytes = HexFormat.of().withPrefix("%").parseHex(escapes.group());
              try {
                return Matcher.quoteReplacement(
                    StandardCharsets.UTF_8.newDecoder().decode(ByteBuffer.wrap(bytes)).toString());
              } catch (CharacterCodingException e) {
                throw new LinealException(
                    ErrorCode.INVALID_ARGUMENT,
                    "The escapes %s in the table option or partition directory '%s' are not valid UTF-8; write a literal %% as %%25, or disregard directory names with the table option partitions=ignore"
                        .formatted(escapes.group(), value),
                    e);
              }
            });
  }
}
