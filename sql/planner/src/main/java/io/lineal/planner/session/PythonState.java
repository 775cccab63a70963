package io.lineal.planner.session;

import io.lineal.core.plan.PythonFunction;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The Python functions of a session.
 *
 * @param functions the registered ones, by the name in lower case
 * @param moduleUris the uploaded modules and archives of modules, by file name
 * @param codeDirectory where the session stores code; null outside a session, and in its record
 */
public record PythonState(
    Map<String, PythonFunction> functions,
    Map<String, String> moduleUris,
    @Nullable String codeDirectory) {
  public static final PythonState EMPTY = new PythonState(Map.of(), Map.of(), null);

  public PythonState {
    functions = Map.copyOf(functions);
    moduleUris = Map.copyOf(Objects.requireNonNullElse(moduleUris, Map.of()));
  }

  /** Otherwise a stored view could make its reader run code that the view's author may not run. */
  public boolean ownsCode(PythonFunction function) {
    return codeDirectory != null
        && function.codeUri().matches(Pattern.quote(codeDirectory) + "/[0-9a-f]+/\\w+\\.pickle");
  }

  public PythonState addFunction(PythonFunction function) {
    Map<String, PythonFunction> added = new HashMap<>(functions);
    added.put(function.name().toLowerCase(Locale.ROOT), function);
    return new PythonState(added, moduleUris, codeDirectory);
  }

  public PythonState addModule(String fileName, String uri) {
    Map<String, String> added = new HashMap<>(moduleUris);
    added.put(fileName, uri);
    return new PythonState(functions, added, codeDirectory);
  }

  public List<String> listModuleUris() {
    return List.copyOf(new TreeMap<>(moduleUris).values());
  }

  public PythonState withCodeDirectory(String directory) {
    return new PythonState(functions, moduleUris, directory);
  }
}
