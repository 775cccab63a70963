package io.lineal.testing;

import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.testing.process.LinealCommand;
import java.io.IOException;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.junit.jupiter.api.Test;

/**
 * Stored records contain Java names: the simple class name of a sealed interface's member, the
 * names of record components, and enum constants. Renaming one makes earlier data unreadable, so
 * {@code stored-names.txt} lists the names that releases have written. A release adds its own with
 * {@code bin/test StoredNamesTest -Dupdate.names}.
 */
class StoredNamesTest {
  private static final Path NAMES_FILE =
      LinealCommand.HOME.resolve("testing/system/src/test/resources/stored-names.txt");

  private static final List<String> ROOT_CLASSES =
      List.of(
          "io.lineal.backup.BackupIndex",
          "io.lineal.connect.session.QueryScope",
          "io.lineal.connect.session.SessionRecord",
          "io.lineal.coordinator.history.JobRecord",
          "io.lineal.scheduler.api.LogRecord",
          "io.lineal.table.files.StoredListing",
          "io.lineal.table.write.ConsistencyRecord",
          "io.lineal.transaction.Marker",
          "io.lineal.transaction.TransactionRecord");

  private final Set<Class<?>> visitedTypes = new HashSet<>();
  private final Set<String> currentNames = new TreeSet<>();

  @Test
  void everyReleasedNameStillExists() throws ClassNotFoundException, IOException {
    for (String className : ROOT_CLASSES) {
      collectNames(Class.forName(className));
    }
    if (Boolean.getBoolean("update.names")) {
      Files.write(NAMES_FILE, currentNames);
    }

    assertThat(Files.readAllLines(NAMES_FILE))
        .isNotEmpty()
        .filteredOn(name -> !currentNames.contains(name))
        .as("Stored names without a class. Remove one only with a migration or a format version")
        .isEmpty();
  }

  private void collectNames(Type type) {
    if (type instanceof ParameterizedType generic) {
      List.of(generic.getActualTypeArguments()).forEach(this::collectNames);
    } else if (type instanceof Class<?> rawType
        && rawType.getName().startsWith("io.lineal.")
        && visitedTypes.add(rawType)) {
      String prefix = rawType.getSimpleName() + ".";
      if (rawType.isRecord()) {
        for (RecordComponent component : rawType.getRecordComponents()) {
          currentNames.add(prefix + component.getName());
          collectNames(component.getGenericType());
        }
      } else if (rawType.isEnum()) {
        for (Object constant : rawType.getEnumConstants()) {
          currentNames.add(prefix + ((Enum<?>) constant).name());
        }
      } else if (rawType.isSealed()) {
        for (Class<?> member : rawType.getPermittedSubclasses()) {
          currentNames.add(prefix + member.getSimpleName());
          collectNames(member);
        }
      }
    }
  }
}
