package io.lineal.functions.user;

import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import io.lineal.functions.catalog.FunctionFamily;
import io.lineal.functions.catalog.Overload;
import io.lineal.functions.kernel.Slice;
import io.lineal.functions.string.Utf8;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.lang.reflect.Method;
import java.net.URLClassLoader;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.zip.ZipEntry;
import java.util.zip.ZipFile;
import org.jspecify.annotations.Nullable;

/** Finds the {@link UserFunction} methods of a job's jars, which share one class loader. */
public final class UserFunctionLoader {
  private static final Slice ANNOTATION_DESCRIPTOR =
      Slice.wrapBytes(UserFunction.class.descriptorString().getBytes(StandardCharsets.US_ASCII));

  private UserFunctionLoader() {}

  /** Returns a loader that keeps a descriptor per jar until it is closed. */
  public static URLClassLoader openClassLoader(List<Path> jars) {
    VerifyingClassLoader loader = new VerifyingClassLoader();
    try {
      for (Path jar : jars) {
        loader.addJar(jar);
      }
      return loader;
    } catch (IOException e) {
      try {
        loader.close();
      } catch (IOException closeFailure) {
        e.addSuppressed(closeFailure);
      }
      // The JDK reports any failure to open an existing file as FileNotFoundException.
      throw e instanceof FileNotFoundException
          ? new LinealException(
              ErrorCode.DISK_FULL,
              "Cannot open a jar of user functions: %s. Check the process's limit of open files"
                  .formatted(e.getMessage()),
              e)
          : createLoadFailure(jars, e);
    }
  }

  private static LinealException createLoadFailure(List<Path> jars, Throwable cause) {
    return new LinealException(
        ErrorCode.INVALID_ARGUMENT,
        "Cannot load the user functions of %s: %s. Pass each jar and its dependencies with --jar"
            .formatted(jars, cause),
        cause);
  }

  /**
   * Returns whether {@link AllocationChecks} has interrupted code of {@code loader}. Its static
   * state may then be incomplete, so none of its functions may return a result again.
   */
  public static boolean hasRefusal(@Nullable ClassLoader loader) {
    return loader instanceof VerifyingClassLoader userLoader && userLoader.hasRefusal();
  }

  public static FunctionFamily loadFunctions(List<Path> jars, ClassLoader loader) {
    FunctionFamily family = new FunctionFamily("User functions");
    try {
      for (String className : findAnnotatedClasses(jars)) {
        // Reflection returns methods in no fixed order, and every process must pick the same
        // overload.
        Arrays.stream(Class.forName(className, false, loader).getDeclaredMethods())
            .filter(method -> method.isAnnotationPresent(UserFunction.class))
            .sorted(Comparator.comparing(UserFunctionLoader::formatParameters))
            .forEach(method -> UserMethod.defineFunction(family, method));
      }
    } catch (IOException | ClassNotFoundException | LinkageError e) {
      throw createLoadFailure(jars, e);
    }
    requireDistinctParameters(family);
    return family;
  }

  /** Searches the class files for the annotation's name, so that other classes are never loaded. */
  private static Set<String> findAnnotatedClasses(List<Path> jars) throws IOException {
    Set<String> classNames = new TreeSet<>();
    for (Path jar : jars) {
      try (ZipFile archive = new ZipFile(jar.toFile())) {
        for (ZipEntry entry : Collections.list(archive.entries())) {
          String name = entry.getName();
          if (name.endsWith(".class") && !name.startsWith("META-INF/")) {
            byte[] bytes = archive.getInputStream(entry).readAllBytes();
            if (Utf8.findBytes(bytes, 0, bytes.length, ANNOTATION_DESCRIPTOR) >= 0) {
              classNames.add(
                  name.substring(0, name.length() - ".class".length()).replace('/', '.'));
            }
          }
        }
      }
    }
    return classNames;
  }

  /** Sorts integral parameters first, so that an INT argument prefers BIGINT to DOUBLE. */
  private static String formatParameters(Method method) {
    return Arrays.stream(method.getGenericParameterTypes())
        .map(JavaType::findType)
        .map(type -> type == null ? "" : (type.sqlType().isIntegral() ? "0" : "1") + type.sqlType())
        .collect(Collectors.joining(","));
  }

  private static void requireDistinctParameters(FunctionFamily family) {
    Set<String> calls = new HashSet<>();
    for (Overload overload : family.getOverloads()) {
      String call = overload.getSignature().substring(0, overload.getSignature().indexOf(" -> "));
      if (!calls.add(call)) {
        throw new LinealException(
            ErrorCode.INVALID_ARGUMENT,
            "The user function " + call + " is defined twice. Rename or remove one method");
      }
    }
  }
}
