package io.lineal.functions.user;

import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.JarURLConnection;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Path;
import java.security.CodeSource;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.jar.JarEntry;
import java.util.jar.JarFile;
import java.util.jar.Manifest;
import java.util.zip.CRC32;
import java.util.zip.CheckedInputStream;
import java.util.zip.ZipFile;
import org.jspecify.annotations.Nullable;

/**
 * Checks the CRC32 of each class and resource that it finds in a jar, which the JDK does not, and
 * adds {@link AllocationChecks} to each class. It shares only the JDK and Lineal's own classes with
 * the engine, whose libraries would otherwise replace the versions in the jars or mix with them.
 */
final class VerifyingClassLoader extends URLClassLoader {
  static {
    registerAsParallelCapable();
  }

  /**
   * The JDK shares one descriptor among all open instances of a jar, so loading a class needs no
   * further one. If it did, a shortage would make the JDK drop the jar from the class path for
   * good.
   */
  private final List<ZipFile> openJars = new ArrayList<>();

  /** By URL. Each new instance would parse the jar's manifest and verify its signature again. */
  private final Map<String, JarFile> jarFiles = new HashMap<>();

  private volatile boolean hasRefusal;

  VerifyingClassLoader() {
    super(new URL[0], ClassLoader.getPlatformClassLoader());
  }

  void addJar(Path jar) throws IOException {
    openJars.add(new ZipFile(jar.toFile()));
    addURL(jar.toUri().toURL());
  }

  void recordRefusal() {
    hasRefusal = true;
  }

  boolean hasRefusal() {
    return hasRefusal;
  }

  private synchronized JarFile getJarFile(JarURLConnection connection) throws IOException {
    String url = connection.getJarFileURL().toString();
    JarFile jarFile = jarFiles.get(url);
    if (jarFile == null) {
      // A jar in the JDK's cache would stay open after the loader is closed.
      connection.setUseCaches(false);
      jarFile = connection.getJarFile();
      jarFiles.put(url, jarFile);
      openJars.add(jarFile);
    }
    return jarFile;
  }

  @Override
  public synchronized void close() throws IOException {
    try {
      super.close();
    } finally {
      for (ZipFile jar : openJars) {
        jar.close();
      }
    }
  }

  @Override
  protected Class<?> findClass(String name) throws ClassNotFoundException {
    if (name.startsWith("io.lineal.")) {
      try {
        return UserFunction.class.getClassLoader().loadClass(name);
      } catch (ClassNotFoundException _) {
        // A user's class may have the same prefix.
      }
    }
    URL url = findResource(name.replace('.', '/') + ".class");
    try {
      if (url == null || !(url.openConnection() instanceof JarURLConnection connection)) {
        return super.findClass(name);
      }
      JarFile jarFile = getJarFile(connection);
      JarEntry entry = jarFile.getJarEntry(connection.getEntryName());
      try (InputStream input = jarFile.getInputStream(entry)) {
        byte[] bytes = AllocationCheckInserter.insertChecks(input.readAllBytes());
        URL jar = connection.getJarFileURL();
        definePackageOfClass(name, jarFile, jar);
        CodeSource source = new CodeSource(jar, entry.getCodeSigners());
        return defineClass(name, bytes, 0, bytes.length, source);
      }
    } catch (IOException e) {
      throw new ClassNotFoundException(name, e);
    }
  }

  /** Libraries read their version from the package, which takes it from the manifest. */
  private synchronized void definePackageOfClass(String className, JarFile jarFile, URL jar)
      throws IOException {
    String name = className.substring(0, Math.max(0, className.lastIndexOf('.')));
    if (!name.isEmpty() && getDefinedPackage(name) == null) {
      Manifest manifest = jarFile.getManifest();
      definePackage(name, manifest == null ? new Manifest() : manifest, jar);
    }
  }

  @Override
  public @Nullable URL findResource(String name) {
    URL url = super.findResource(name);
    try {
      if (url != null && url.openConnection() instanceof JarURLConnection connection) {
        verifyEntry(connection);
      }
    } catch (IOException e) {
      throw new LinealException(
          ErrorCode.CORRUPT_INPUT,
          "%s is damaged: %s. Check the jar, and submit the job again"
              .formatted(url, e.getMessage()),
          e);
    }
    return url;
  }

  private void verifyEntry(JarURLConnection connection) throws IOException {
    JarFile jarFile = getJarFile(connection);
    String name = connection.getEntryName();
    JarEntry entry = name == null ? null : jarFile.getJarEntry(name);
    if (entry == null) {
      throw new IOException("its entry is missing");
    }
    CRC32 checksum = new CRC32();
    try (InputStream input = new CheckedInputStream(jarFile.getInputStream(entry), checksum)) {
      input.transferTo(OutputStream.nullOutputStream());
      if (checksum.getValue() != entry.getCrc()) {
        throw new IOException("its checksum does not match");
      }
    }
  }
}
