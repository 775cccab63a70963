package io.lineal.table;

import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import io.lineal.storage.Uris;
import java.net.URLDecoder;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The value of {@code --table NAME=PATH[?option=value&...]}.
 *
 * @param path a file, directory, glob, comma-separated list of those, or Iceberg REST catalog URL
 */
public record TableDefinition(String path, Map<String, String> options) {
  private static final Pattern OPTIONS_START = Pattern.compile("\\?[A-Za-z_]+=");
  private static final Pattern CATALOG_URL = Pattern.compile("(?i)https?://.*");

  public static TableDefinition parseDefinition(String text) {
    int optionsIndex = findOptionsIndex(text);
    Map<String, String> options = new TreeMap<>();
    if (optionsIndex < text.length()) {
      for (String option : text.substring(optionsIndex + 1).split("&", -1)) {
        int equalsIndex = option.indexOf('=');
        if (equalsIndex < 1
            || options.put(
                    option.substring(0, equalsIndex).toLowerCase(Locale.ROOT),
                    decodeValue(option.substring(equalsIndex + 1)))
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

  /** Resolves relative paths against this process's working directory; a client calls it. */
  public static String normalizeDefinition(String text) {
    TableDefinition definition = parseDefinition(text);
    return definition.isCatalogUrl()
        ? text
        : String.join(",", definition.getUris()) + text.substring(findOptionsIndex(text));
  }

  public boolean isCatalogUrl() {
    return CATALOG_URL.matcher(path).matches();
  }

  /** Splits the path at commas outside braces. A backslash makes the next character literal. */
  public List<String> getUris() {
    List<String> uris = new ArrayList<>();
    int startIndex = 0;
    int braceDepth = 0;
    for (int i = 0; i < path.length(); i++) {
      char character = path.charAt(i);
      if (character == '\\') {
        i++;
      } else if (character == '{' || character == '}') {
        braceDepth += character == '{' ? 1 : -1;
      } else if (character == ',' && braceDepth <= 0) {
        uris.add(Uris.normalizeUri(path.substring(startIndex, i).strip()));
        startIndex = i + 1;
      }
    }
    uris.add(Uris.normalizeUri(path.substring(startIndex).strip()));
    return uris;
  }

  private static int findOptionsIndex(String text) {
    Matcher matcher = OPTIONS_START.matcher(text);
    return matcher.find() ? matcher.start() : text.length();
  }

  /** Decodes %XX. Unlike in a form, + and a % without two hexadecimal digits are literal. */
  private static String decodeValue(String value) {
    return URLDecoder.decode(
        value.replaceAll("%(?!\\p{XDigit}{2})", "%25").replace("+", "%2B"), StandardCharsets.UTF_8);
  }
}
