package io.lineal.coordinator.access;

import com.fasterxml.jackson.core.JacksonException;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.type.TypeReference;
import com.fasterxml.jackson.databind.DeserializationFeature;
import io.lineal.core.Serialization;
import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import io.lineal.core.plan.Settings;
import io.lineal.core.settings.JobSettings;
import io.lineal.rpc.Secret;
import io.lineal.table.catalog.TableDefinitions;
import io.lineal.table.location.TableDefinition;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** Reads the file of named tokens. No message quotes its text, which has secrets. */
public final class TokenFile {
  record Entry(Role role, String token, List<String> paths, Map<String, String> settings) {
    Entry {
      Objects.requireNonNull(role);
      Objects.requireNonNull(token);
      paths = List.copyOf(Objects.requireNonNullElse(paths, List.of()));
      settings = Map.copyOf(Objects.requireNonNullElse(settings, Map.of()));
    }
  }

  private TokenFile() {}

  public static List<ClientTokens.Token> readTokens(Path file) {
    List<ClientTokens.Token> tokens = new ArrayList<>();
    readEntries(file)
        .forEach(
            (name, entry) -> {
              if (!JobSettings.isIdentifier(name) || name.equals(ClientTokens.DEFAULT_NAME)) {
                throw createError(
                    file,
                    "name number %d must be %s, and not '%s'"
                        .formatted(
                            tokens.size() + 1,
                            JobSettings.IDENTIFIER_RULE,
                            ClientTokens.DEFAULT_NAME));
              }
              try {
                tokens.add(createToken(name, entry));
              } catch (LinealException e) {
                throw createError(file, "token '%s': %s".formatted(name, e.getMessage()));
              }
            });
    return tokens;
  }

  static LinealException createError(Path file, String problem) {
    return new LinealException(
        ErrorCode.INVALID_ARGUMENT, "Invalid named tokens in %s: %s".formatted(file, problem));
  }

  private static ClientTokens.Token createToken(String name, Entry entry) {
    var _ = Settings.parse(entry.settings());
    entry.paths().forEach(TableDefinition::checkAbsoluteLocation);
    List<String> locations =
        entry.paths().stream().map(TableDefinitions::normalizeWarehouse).toList();
    return new ClientTokens.Token(
        new Secret(entry.token()), new Caller(name, entry.role(), locations, entry.settings()));
  }

  private static Map<String, Entry> readEntries(Path file) {
    String position = "its content";
    try {
      Map<String, Entry> entries =
          Serialization.JSON
              .readerFor(new TypeReference<Map<String, Entry>>() {})
              .with(DeserializationFeature.FAIL_ON_TRAILING_TOKENS)
              .with(DeserializationFeature.FAIL_ON_NUMBERS_FOR_ENUMS)
              .with(JsonParser.Feature.STRICT_DUPLICATE_DETECTION)
              .readValue(Files.readAllBytes(file));
      if (entries != null && !entries.containsValue(null)) {
        return entries;
      }
    } catch (JacksonException e) {
      position = e.getLocation() == null ? position : "line " + e.getLocation().getLineNr();
    } catch (IOException e) {
      throw createError(file, "cannot read the file: " + e);
    }
    throw createError(
        file,
        position
            + " does not fit {\"NAME\": {\"role\": \"read|write|admin\", \"token\": \"SECRET\", \"paths\": [], \"settings\": {}}}, with each name once");
  }
}
