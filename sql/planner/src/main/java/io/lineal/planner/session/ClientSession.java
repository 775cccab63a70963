package io.lineal.planner.session;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.google.common.base.Preconditions;
import io.lineal.core.Serialization;
import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import io.lineal.core.plan.Settings;
import io.lineal.core.table.ColumnDescription;
import io.lineal.core.table.ViewDefinition;
import io.lineal.core.type.DataType;
import io.lineal.planner.parser.ScriptParser;
import io.lineal.planner.parser.ScriptSettings;
import io.lineal.planner.parser.Statement;
import io.lineal.planner.parser.TableStatement;
import io.lineal.planner.parser.ViewStatement;
import io.lineal.planner.session.SessionState.TemporaryView;
import java.time.ZoneId;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.apache.calcite.sql.SqlIdentifier;
import org.jspecify.annotations.Nullable;

/**
 * The part of a {@link SessionState} that a client keeps and sends with each request, as {@code
 * lineal shell} does. It grants nothing: a view is analyzed with its reader's permissions, and the
 * caches and Python code, which do grant access, are no part of it.
 */
public record ClientSession(
    @Nullable List<String> currentNamespace, Map<String, TemporaryView> temporaryViews) {
  public ClientSession {
    temporaryViews = Map.copyOf(temporaryViews);
    currentNamespace = currentNamespace == null ? null : List.copyOf(currentNamespace);
    temporaryViews.values().forEach(ClientSession::checkView);
  }

  /** Throws an unchecked exception unless {@code view} has all that the analyzer relies on. */
  private static void checkView(TemporaryView view) {
    ViewDefinition definition = view.definition();
    Objects.requireNonNull(definition.sql());
    for (ColumnDescription column : definition.columns()) {
      Objects.requireNonNull(column.name());
      checkType(column.type());
    }
    List<String> queryNames = definition.queryColumnNames();
    Preconditions.checkArgument(queryNames.size() == definition.columns().size());
    Stream.concat(
            Stream.of(queryNames, definition.defaultNamespace()),
            definition.inputColumns().values().stream())
        .forEach(names -> names.forEach(Preconditions::checkNotNull));
    if (view.timeZone() != null) {
      var _ = ZoneId.of(view.timeZone());
    }
    view.replacedViews().values().forEach(ClientSession::checkView);
  }

  private static void checkType(DataType type) {
    Objects.requireNonNull(type.kind());
    type.children().forEach(field -> checkType(field.type()));
  }

  /** Returns whether {@code statement} changes only a session with the views {@code viewNames}. */
  public static boolean isSessionStatement(Statement statement, Set<String> viewNames) {
    return switch (statement) {
      case Statement.CreateView _ -> true;
      case ViewStatement.Drop _, TableStatement.Drop _ ->
          viewNames.contains(formatKey(((Statement.Definition) statement).name()));
      default -> ScriptSettings.isPreamble(statement);
    };
  }

  /** Refuses a script with a statement that has no effect without a job. */
  public static void checkScript(
      String sql, Map<String, String> parameters, @Nullable String session) {
    Set<String> viewNames = new HashSet<>(listViewNames(session));
    for (Statement statement : ScriptParser.parseScript(sql, parameters)) {
      if (!isSessionStatement(statement, viewNames)) {
        throw new LinealException(
            ErrorCode.INVALID_ARGUMENT,
            "POST /api/v1/session takes only SET, USE and statements of temporary views; submit others as a job");
      }
      if (statement instanceof Statement.CreateView view) {
        viewNames.add(formatKey(view.name()));
      } else if (statement instanceof Statement.Definition definition) {
        viewNames.remove(formatKey(definition.name()));
      }
    }
  }

  public static Set<String> listViewNames(@Nullable String session) {
    return session == null ? Set.of() : decodeState(session).temporaryViews().keySet();
  }

  private static String formatKey(SqlIdentifier name) {
    return String.join(".", name.names).toLowerCase(Locale.ROOT);
  }

  public static String encodeState(SessionState state) {
    return Serialization.JSON
        .valueToTree(new ClientSession(state.currentNamespace(), state.temporaryViews()))
        .toString();
  }

  /** Returns a state with the default settings. */
  public static SessionState decodeState(String text) {
    try {
      ClientSession session = Serialization.JSON.readValue(text, ClientSession.class);
      if (session != null) {
        return new SessionState(
            Settings.DEFAULT, session.currentNamespace(), session.temporaryViews());
      }
    } catch (JsonProcessingException _) {
      // The parser's message would quote the literals of a view.
    }
    throw new LinealException(
        ErrorCode.INVALID_ARGUMENT,
        "The field session is invalid; send it as POST /api/v1/session has returned it");
  }
}
