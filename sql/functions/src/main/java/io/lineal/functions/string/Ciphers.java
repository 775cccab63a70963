package io.lineal.functions.string;

import static io.lineal.functions.catalog.FunctionProperties.FALLIBLE;
import static io.lineal.functions.catalog.FunctionProperties.VOLATILE;

import com.google.common.primitives.Bytes;
import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import io.lineal.functions.catalog.FunctionFamily;
import io.lineal.functions.kernel.Arguments;
import java.security.GeneralSecurityException;
import java.security.SecureRandom;
import java.util.Arrays;
import java.util.List;
import javax.crypto.Cipher;
import javax.crypto.spec.GCMParameterSpec;
import javax.crypto.spec.IvParameterSpec;
import javax.crypto.spec.SecretKeySpec;
import org.jspecify.annotations.Nullable;

/**
 * AES in Spark's layout, in which the initialization vector precedes the ciphertext. Unlike other
 * functions' errors, these show no argument.
 */
final class Ciphers {
  private static final SecureRandom RANDOM = new SecureRandom();
  private static final int TAG_BITS = 128;

  private record Mode(String name, String padding, String transformation, int vectorLength) {}

  private static final List<Mode> MODES =
      List.of(
          new Mode("ECB", "PKCS", "AES/ECB/PKCS5Padding", 0),
          new Mode("CBC", "PKCS", "AES/CBC/PKCS5Padding", 16),
          new Mode("GCM", "NONE", "AES/GCM/NoPadding", 12));

  private Ciphers() {}

  static void defineFunctions(FunctionFamily family) {
    family.defineObject(
        "aes_encrypt(BINARY, BINARY, STRING?, STRING?, BINARY?, BINARY?) -> BINARY",
        VOLATILE,
        Ciphers::encryptValue);
    family.defineObject(
        "aes_decrypt(BINARY, BINARY, STRING?, STRING?, BINARY?) -> BINARY",
        FALLIBLE,
        row -> decryptValue(row, false));
    family.defineObject(
        "try_aes_decrypt(BINARY, BINARY, STRING?, STRING?, BINARY?) -> BINARY",
        FALLIBLE,
        row -> decryptValue(row, true));
  }

  private static byte[] encryptValue(Arguments row) {
    try {
      Mode mode = findMode(row);
      byte[] vector = getBytes(row, 4);
      if (vector.length == 0) {
        vector = new byte[mode.vectorLength];
        RANDOM.nextBytes(vector);
      }
      return Bytes.concat(
          vector,
          createCipher(Cipher.ENCRYPT_MODE, mode, getBytes(row, 1), vector, getBytes(row, 5))
              .doFinal(getBytes(row, 0)));
    } catch (GeneralSecurityException e) {
      throw createError(row, e);
    }
  }

  private static byte @Nullable [] decryptValue(Arguments row, boolean isNullOnError) {
    try {
      Mode mode = findMode(row);
      byte[] input = getBytes(row, 0);
      byte[] vector = Arrays.copyOf(input, Math.min(input.length, mode.vectorLength));
      return createCipher(Cipher.DECRYPT_MODE, mode, getBytes(row, 1), vector, getBytes(row, 4))
          .doFinal(input, vector.length, input.length - vector.length);
    } catch (GeneralSecurityException e) {
      if (isNullOnError) {
        return null;
      }
      throw createError(row, e);
    }
  }

  private static Mode findMode(Arguments row) throws GeneralSecurityException {
    String name = row.getArgumentCount() > 2 ? row.getString(2) : "GCM";
    String padding = row.getArgumentCount() > 3 ? row.getString(3) : "DEFAULT";
    return MODES.stream()
        .filter(
            mode ->
                mode.name.equalsIgnoreCase(name)
                    && (mode.padding.equalsIgnoreCase(padding)
                        || padding.equalsIgnoreCase("DEFAULT")))
        .findFirst()
        .orElseThrow(
            () ->
                new GeneralSecurityException(
                    "the mode and padding must be ECB and PKCS, CBC and PKCS, or GCM and NONE"));
  }

  private static Cipher createCipher(
      int operation, Mode mode, byte[] key, byte[] vector, byte[] associatedData)
      throws GeneralSecurityException {
    boolean isAuthenticated = mode.name.equals("GCM");
    if (key.length == 0
        || vector.length != mode.vectorLength
        || (associatedData.length > 0 && !isAuthenticated)) {
      throw new GeneralSecurityException(
          "%s needs a key and a vector of %d bytes, and only GCM takes associated data"
              .formatted(mode.name, mode.vectorLength));
    }
    Cipher cipher = Cipher.getInstance(mode.transformation);
    SecretKeySpec secret = new SecretKeySpec(key, "AES");
    if (isAuthenticated) {
      cipher.init(operation, secret, new GCMParameterSpec(TAG_BITS, vector));
      cipher.updateAAD(associatedData);
    } else {
      cipher.init(operation, secret, vector.length == 0 ? null : new IvParameterSpec(vector));
    }
    return cipher;
  }

  private static byte[] getBytes(Arguments row, int argument) {
    return argument < row.getArgumentCount() ? row.getSlice(argument).copyBytes() : new byte[0];
  }

  private static LinealException createError(Arguments row, GeneralSecurityException cause) {
    return new LinealException(
        ErrorCode.INVALID_FUNCTION_ARGUMENT,
        row.getSite().name() + " failed: " + cause.getMessage());
  }
}
