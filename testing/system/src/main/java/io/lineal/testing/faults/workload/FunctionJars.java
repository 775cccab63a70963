package io.lineal.testing.faults.workload;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.jar.JarEntry;
import java.util.jar.JarOutputStream;

/** Packages a top-level class of user functions for {@code --jar}. */
public final class FunctionJars {
  private FunctionJars() {}

  public static byte[] createJar(Class<?> type) throws IOException {
    String name = type.getName().replace('.', '/') + ".class";
    ByteArrayOutputStream content = new ByteArrayOutputStream();
    try (JarOutputStream jar = new JarOutputStream(content);
        InputStream input = type.getResourceAsStream("/" + name)) {
      jar.putNextEntry(new JarEntry(name));
      input.transferTo(jar);
    }
    return content.toByteArray();
  }
}
