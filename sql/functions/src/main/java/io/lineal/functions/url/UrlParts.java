package io.lineal.functions.url;

import io.lineal.functions.kernel.RowErrors;
import io.lineal.functions.kernel.Slice;
import io.lineal.functions.string.Utf8;
import java.net.URI;
import java.net.URISyntaxException;
import java.nio.charset.StandardCharsets;
import java.util.HexFormat;
import org.jspecify.annotations.Nullable;

/**
 * Splits a URL with the results of {@link URI}. Common URLs are scanned in place, and the others,
 * including all invalid ones, go through that class.
 */
final class UrlParts {
  private static final boolean[] IS_PLAIN = new boolean[256];

  static {
    for (int i = 0; i < 128; i++) {
      IS_PLAIN[i] = Character.isLetterOrDigit(i) || "-_.!~*'();/:@&=+$,".indexOf(i) >= 0;
    }
  }

  private int schemeEnd;
  private int hostEnd;
  private int pathStart;
  private int pathEnd;
  private int queryEnd;

  /** Narrows {@code url} to a part such as HOST; returns false if the URL has no such part. */
  boolean selectPart(Slice url, String part) {
    if (!scanCommonUrl(url)) {
      String value = findPart(url.toString(), part);
      byte[] bytes = value == null ? new byte[0] : value.getBytes(StandardCharsets.UTF_8);
      url.setRange(bytes, 0, bytes.length);
      return value != null;
    }
    boolean isAbsolute = pathStart > url.start;
    return switch (part) {
      case "HOST" -> isAbsolute && narrowTo(url, schemeEnd + 3, hostEnd);
      case "PATH" -> narrowTo(url, pathStart, pathEnd);
      case "QUERY" -> narrowTo(url, pathEnd + 1, queryEnd);
      case "REF" -> narrowTo(url, queryEnd + 1, url.end);
      case "PROTOCOL" -> isAbsolute && narrowTo(url, url.start, schemeEnd);
      case "FILE" -> narrowTo(url, pathStart, queryEnd);
      case "AUTHORITY" -> isAbsolute && narrowTo(url, schemeEnd + 3, pathStart);
      default -> false;
    };
  }

  /** Narrows a query to the value of the first parameter named {@code key}. */
  static boolean selectParameter(Slice query, Slice key) {
    for (int start = query.start; start < query.end; ) {
      int separator = Utf8.findByte(query.bytes, start, query.end, '&');
      int end = separator < 0 ? query.end : separator;
      int keyEnd = start + key.getLength();
      if (keyEnd < end && query.bytes[keyEnd] == '=' && Utf8.matchesAt(query.bytes, start, key)) {
        return narrowTo(query, keyEnd + 1, end);
      }
      start = end + 1;
    }
    return false;
  }

  private static boolean narrowTo(Slice text, int start, int end) {
    text.setRange(text.bytes, start, end);
    return start <= end;
  }

  /** Accepts {@code [scheme://host[:port]][/path][?query][#fragment]} in plain ASCII. */
  private boolean scanCommonUrl(Slice url) {
    byte[] bytes = url.bytes;
    int end = url.end;
    boolean isRelative =
        url.getLength() > 1 && bytes[url.start] == '/' && bytes[url.start + 1] != '/';
    pathStart = isRelative ? url.start : scanOrigin(bytes, url.start, end);
    if (pathStart < 0
        || (pathStart < end
            && bytes[pathStart] != '/'
            && bytes[pathStart] != '?'
            && bytes[pathStart] != '#')) {
      return false;
    }
    pathEnd = skipPlainText(bytes, pathStart, end);
    queryEnd = pathEnd;
    while (queryEnd < end && bytes[queryEnd] == '?') {
      queryEnd = skipPlainText(bytes, queryEnd + 1, end);
    }
    return queryEnd == end
        || (bytes[queryEnd] == '#' && skipPlainText(bytes, queryEnd + 1, end) == end);
  }

  /** Returns the index after the port, or -1. */
  private int scanOrigin(byte[] bytes, int start, int end) {
    int index = start;
    while (index < end && isLetter(bytes[index])) {
      index++;
    }
    schemeEnd = index;
    if (index == start
        || index + 3 >= end
        || bytes[index] != ':'
        || bytes[index + 1] != '/'
        || bytes[index + 2] != '/') {
      return -1;
    }
    hostEnd = scanHostName(bytes, index + 3, end);
    index = hostEnd;
    if (index >= 0 && index < end && bytes[index] == ':') {
      do {
        index++;
      } while (index < end && index <= hostEnd + 5 && isDigit(bytes[index]));
    }
    return index;
  }

  /** Labels have no outer hyphen, and the last one starts with a letter. */
  private static int scanHostName(byte[] bytes, int start, int end) {
    for (int index = start; ; index++) {
      int labelStart = index;
      while (index < end
          && (isLetter(bytes[index]) || isDigit(bytes[index]) || bytes[index] == '-')) {
        index++;
      }
      if (index == labelStart || bytes[labelStart] == '-' || bytes[index - 1] == '-') {
        return -1;
      }
      if (index == end || bytes[index] != '.') {
        return isLetter(bytes[labelStart]) ? index : -1;
      }
    }
  }

  private static int skipPlainText(byte[] bytes, int start, int end) {
    for (int i = start; i < end; i++) {
      if (!IS_PLAIN[bytes[i] & 0xff]
          && !(bytes[i] == '%'
              && i + 2 < end
              && HexFormat.isHexDigit(bytes[i + 1])
              && HexFormat.isHexDigit(bytes[i + 2]))) {
        return i;
      }
    }
    return end;
  }

  private static boolean isLetter(byte value) {
    return (value | 0x20) >= 'a' && (value | 0x20) <= 'z';
  }

  private static boolean isDigit(byte value) {
    return value >= '0' && value <= '9';
  }

  static @Nullable String findPart(String url, String part) {
    URI uri;
    try {
      uri = new URI(url);
    } catch (URISyntaxException e) {
      throw RowErrors.createInvalidArgument(
          e.getReason() + " at index " + e.getIndex() + ". Use try_parse_url to get NULL instead");
    }
    return switch (part) {
      case "HOST" -> uri.getHost();
      case "PATH" -> uri.getRawPath();
      case "QUERY" -> uri.getRawQuery();
      case "REF" -> uri.getRawFragment();
      case "PROTOCOL" -> uri.getScheme();
      case "FILE" ->
          uri.getRawQuery() == null ? uri.getRawPath() : uri.getRawPath() + "?" + uri.getRawQuery();
      case "AUTHORITY" -> uri.getRawAuthority();
      case "USERINFO" -> uri.getRawUserInfo();
      default -> null;
    };
  }
}
