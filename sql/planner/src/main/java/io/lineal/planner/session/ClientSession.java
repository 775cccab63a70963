package io.lineal.planner.session;

import com.fasterxml.jackson.core.JsonProcessingException;
import io.lineal.core.Serialization;
import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import io.lineal.core.plan.Settings;
import io.lineal.planner.session.SessionState.TemporaryView;
import java.util.List;
import java.util.Map;
import java.util.Objects;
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
    temporaryViews.values().forEach(view -> Objects.requireNonNull(view.definition().sql()));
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
