package io.lineal.coordinator.http;

import java.io.IOException;
import org.jspecify.annotations.Nullable;

/**
 * A method and a path.
 *
 * @param pathTemplate as in the OpenAPI file; it has at most one {@code {parameter}}
 */
record Route(String method, String pathTemplate, Access access, Handler handler) {
  /** Serves a request; {@code pathParameter} is empty if the template has none. */
  interface Handler {
    void handleRequest(HttpCall exchange, String pathParameter) throws IOException;
  }

  /** Returns the path parameter, or null if the path does not match. */
  @Nullable String matchPath(String path) {
    int start = pathTemplate.indexOf('{');
    if (start < 0) {
      return path.equals(pathTemplate) ? "" : null;
    }
    String suffix = pathTemplate.substring(pathTemplate.indexOf('}') + 1);
    int end = path.length() - suffix.length();
    if (end <= start || !path.regionMatches(0, pathTemplate, 0, start) || !path.endsWith(suffix)) {
      return null;
    }
    String parameter = path.substring(start, end);
    return parameter.contains("/") ? null : parameter;
  }
}
