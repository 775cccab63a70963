package io.lineal.functions.scalar;

import static io.lineal.functions.catalog.FunctionProperties.FALLIBLE;
import static io.lineal.functions.catalog.FunctionProperties.TOTAL;

import io.lineal.core.column.Column;
import io.lineal.core.column.LongColumn;
import io.lineal.core.text.TextBuffer;
import io.lineal.functions.catalog.FunctionFamily;
import io.lineal.functions.expression.EvaluationFrame;
import io.lineal.functions.kernel.CallSite;
import io.lineal.functions.kernel.Kernel;
import io.lineal.functions.kernel.Kernels;
import io.lineal.functions.kernel.Slice;
import io.lineal.functions.value.Murmur3;
import io.lineal.functions.value.ValueHashes;
import io.lineal.functions.value.XxHash64;
import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.Arrays;
import java.util.Map;
import java.util.zip.CRC32;

/** Hash functions with the same results as Spark's. */
public final class HashFunctions {
  private static final byte[] HEX_DIGITS = "0123456789abcdef".getBytes(StandardCharsets.US_ASCII);

  private HashFunctions() {}

  public static FunctionFamily createFamily() {
    FunctionFamily family = new FunctionFamily("Hash functions");
    family
        .define("xxhash64(ANY, ANY...) -> BIGINT", TOTAL)
        .refuseMaps()
        .implementNode(site -> frame -> hashArguments(XxHash64.INSTANCE, site, frame));
    family
        .define("hash(ANY, ANY...) -> INT", TOTAL)
        .refuseMaps()
        .implementNode(site -> frame -> hashArguments(Murmur3.INSTANCE, site, frame));
    family.define("md5(BINARY) -> STRING", TOTAL).implementPerCall(_ -> createDigestKernel("MD5"));
    family
        .define("sha1(BINARY) -> STRING", TOTAL)
        .addAliases("sha")
        .implementPerCall(_ -> createDigestKernel("SHA-1"));
    family
        .define("sha2(BINARY, INT) -> STRING", FALLIBLE)
        .implementPerCall(_ -> createSha2Kernel());
    family
        .define("crc32(BINARY) -> BIGINT", TOTAL)
        .implementKernel(
            Kernels.computeLong(
                row -> {
                  CRC32 checksum = new CRC32();
                  Slice input = row.getSlice(0);
                  checksum.update(input.bytes, input.start, input.getLength());
                  return checksum.getValue();
                }));
    return family;
  }

  private static Column hashArguments(ValueHashes function, CallSite site, EvaluationFrame frame) {
    long[] hashes = new long[frame.getRowCount()];
    Arrays.fill(hashes, ValueHashes.DEFAULT_SEED);
    for (int i = 0; i < site.getArgumentCount(); i++) {
      function.hashColumn(site.getType(i), site.getNode(i).evaluate(frame), hashes);
    }
    return new LongColumn(hashes.length, hashes, null);
  }

  private static Kernel createDigestKernel(String algorithm) {
    MessageDigest digest = createDigest(algorithm);
    return Kernels.computeBytes((row, output) -> writeDigest(digest, row.getSlice(0), output));
  }

  private static Kernel createSha2Kernel() {
    MessageDigest sha256 = createDigest("SHA-256");
    Map<Integer, MessageDigest> digests =
        Map.of(
            0,
            sha256,
            224,
            createDigest("SHA-224"),
            256,
            sha256,
            384,
            createDigest("SHA-384"),
            512,
            createDigest("SHA-512"));
    return Kernels.computeBytes(
        (row, output) -> {
          MessageDigest digest = digests.get(row.getInt(1));
          if (digest == null) {
            row.setNullResult();
          } else {
            writeDigest(digest, row.getSlice(0), output);
          }
        });
  }

  private static void writeDigest(MessageDigest digest, Slice input, TextBuffer output) {
    digest.update(input.bytes, input.start, input.getLength());
    byte[] hash = digest.digest();
    int start = output.allocateBytes(2 * hash.length);
    byte[] target = output.getBytes();
    for (int i = 0; i < hash.length; i++) {
      target[start + 2 * i] = HEX_DIGITS[(hash[i] >> 4) & 15];
      target[start + 2 * i + 1] = HEX_DIGITS[hash[i] & 15];
    }
  }

  private static MessageDigest createDigest(String algorithm) {
    try {
      return MessageDigest.getInstance(algorithm);
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException("The JDK has no " + algorithm + " digest", e);
    }
  }
}
