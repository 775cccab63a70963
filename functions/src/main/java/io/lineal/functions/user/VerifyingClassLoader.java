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
import java.util.List;
import java.util.jar.Manifest;
import java.util.zip.CRC32;
import java.util.zip.CheckedInputStream;
import java.util.zip.ZipFile;
import org.jspecify.annotations.Nullable;

/**
 * Checks the CRC32 of each class and resource that it finds in a jar, which the JDK does not, and
 * adds {@link AllocationChecks} to each class.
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

  VerifyingClassLoader(ClassLoader parent) {
    super(new URL[0], parent);
  }

  void addJar(Path jar) throws IOException {
    openJars.add(new ZipFile(jar.toFile()));
    addURL(jar.toUri().toURL());
  }

  @Override
  public void close() throws IOException {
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
    URL url = findResource(name.replace('.', '/') + ".class");
    try {
      if (url == null || !(url.openConnection() instanceof JarURLConnection connection)) {
        return super.findClass(name);
      }
      connection.setUseCaches(false);
      try (InputStream input = connection.getInputStream()) {
        byte[] bytes = AllocationCheckInserter.insertChecks(input.readAllBytes());
        URL jar = connection.getJarFileURL();
        definePackageOfClass(name, connection.getManifest(), jar);
        CodeSource source = new CodeSource(jar, connection.getJarEntry().getCodeSigners());
        return defineClass(name, bytes, 0, bytes.length, source);
      }
    } catch (IOException e) {
      throw new ClassNotFoundException(name, e);
    }
  }

  /** Libraries read their version from the package, which takes it from the manifest. */
  private synchronized void definePackageOfClass(
      String className, @Nullable Manifest manifest, URL jar) {
    String name = className.substring(0, Math.max(0, className.lastIndexOf('.')));
    if (!name.isEmpty() && getDefinedPackage(name) == null) {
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

  private static void verifyEntry(JarURLConnection connection) throws IOException {
    // A cached jar would stay open after the loader is closed.
    connection.setUseCaches(false);
    CRC32 checksum = new CRC32();
    try (InputStream input = new CheckedInputStream(connection.getInputStream(), checksum)) {
      input.transferTo(OutputStream.nullOutputStream());
      if (checksum.getValue() != connection.getJarEntry().getCrc()) {
        throw new IOException("its checksum does not match");
      }
    }
  }
}
