package io.lineal.functions.json;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import java.io.IOException;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A trie of paths, by their leading field names, that one pass over a document evaluates. A node
 * has either children or one path, because the parser yields each value only once.
 */
final class PathTree {
  private final int depth;
  private final boolean keepsLastDuplicate;
  private final Map<String, PathTree> children = new HashMap<>();
  private @Nullable JsonPath path;
  private int resultIndex;

  PathTree(boolean keepsLastDuplicate) {
    this(0, keepsLastDuplicate);
  }

  private PathTree(int depth, boolean keepsLastDuplicate) {
    this.depth = depth;
    this.keepsLastDuplicate = keepsLastDuplicate;
  }

  /** Returns false if {@code newPath} needs a value that another path consumes. */
  boolean tryAddPath(JsonPath newPath, int newResultIndex) {
    String name = newPath.findName(depth);
    if (path != null || (name == null && !children.isEmpty())) {
      return false;
    }
    if (name != null) {
      return children
          .computeIfAbsent(name, _ -> new PathTree(depth + 1, keepsLastDuplicate))
          .tryAddPath(newPath, newResultIndex);
    }
    path = newPath;
    resultIndex = newResultIndex;
    return true;
  }

  /** Stores the matches in the current value, which it consumes entirely or not at all. */
  void collectResults(JsonParser parser, @Nullable String[] results) throws IOException {
    if (path != null && (keepsLastDuplicate || results[resultIndex] == null)) {
      results[resultIndex] = path.selectText(parser, depth);
    } else if (path == null && parser.isExpectedStartObjectToken()) {
      for (String name = parser.nextFieldName(); name != null; name = parser.nextFieldName()) {
        PathTree child = children.get(name);
        if (parser.nextToken() != JsonToken.VALUE_NULL && child != null) {
          child.collectResults(parser, results);
        }
        parser.skipChildren();
      }
    }
  }
}
