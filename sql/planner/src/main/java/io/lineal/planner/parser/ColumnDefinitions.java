package io.lineal.planner.parser;

import io.lineal.core.error.ErrorCode;
import io.lineal.core.table.ColumnDeclaration;
import io.lineal.core.type.DataType;
import io.lineal.core.type.Field;
import io.lineal.core.type.TypeKind;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Collects the columns of CREATE TABLE, and refuses a type whose limit no write would enforce. */
final class ColumnDefinitions {
  private final List<Field> fields = new ArrayList<>();
  private final Map<String, ColumnDeclaration> declarations = new TreeMap<>();

  List<Field> getFields() {
    return fields;
  }

  Map<String, ColumnDeclaration> getDeclarations() {
    return declarations;
  }

  /** {@code type} has no string length, so that is read from its tokens, first to last. */
  void addColumn(
      String name,
      DataType type,
      Token first,
      Token last,
      boolean isNotNull,
      @Nullable String comment) {
    Integer maxLength = null;
    for (Token token = first; !token.equals(last); token = token.next) {
      if (token.next.kind != SparkGrammarConstants.LPAREN) {
        continue;
      }
      if (ScriptParser.isWord(token, "CHAR") || ScriptParser.isWord(token, "CHARACTER")) {
        throw ScriptParser.createError(
            ErrorCode.SQL_UNSUPPORTED,
            token,
            "Column '%s' cannot be CHAR(n), because Iceberg does not pad strings; declare VARCHAR(n) or STRING"
                .formatted(name));
      }
      if (ScriptParser.isWord(token, "VARCHAR")) {
        maxLength = Integer.valueOf(token.next.next.image);
      }
    }
    if (!type.children().isEmpty() && (maxLength != null || hasNarrowInteger(type))) {
      throw ScriptParser.createError(
          ErrorCode.SQL_UNSUPPORTED,
          first,
          "Column '%s' has a nested TINYINT, SMALLINT or VARCHAR(n), whose limit Iceberg cannot store; declare INT or STRING"
              .formatted(name));
    }
    fields.add(new Field(name, type));
    declarations.put(
        name,
        new ColumnDeclaration(
            comment, hasNarrowInteger(type) ? type : null, maxLength, isNotNull, false));
  }

  private static boolean hasNarrowInteger(DataType type) {
    return type.kind() == TypeKind.TINYINT
        || type.kind() == TypeKind.SMALLINT
        || type.children().stream().anyMatch(field -> hasNarrowInteger(field.type()));
  }
}
