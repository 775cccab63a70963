package io.lineal.client;

import java.nio.charset.StandardCharsets;
import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.util.HexFormat;
import java.util.Set;
import java.util.UUID;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;
import org.jspecify.annotations.Nullable;

/**
 * Lets a coordinator show that it has the client token, which neither side sends. A challenge is
 * {@code URL NONCE SIGNATURE}. It names the URL, so that another listener cannot relay it to a
 * coordinator. It is signed, so that strangers get no value with which to test guessed tokens.
 */
public final class TokenProof {
  public static final String CHALLENGE_HEADER = "Lineal-Challenge";

  private static final String MAC_ALGORITHM = "HmacSHA256";

  private final SecretKeySpec key;

  public TokenProof(String token) {
    key = new SecretKeySpec(token.getBytes(StandardCharsets.UTF_8), MAC_ALGORITHM);
  }

  public String createChallenge(String url) {
    String nonce = UUID.randomUUID().toString();
    return String.join(" ", url, nonce, computeMac("challenge", url, nonce));
  }

  /** Returns null unless {@code challenge} has a valid signature and names one of {@code urls}. */
  public @Nullable String answerChallenge(String challenge, Set<String> urls, Readiness readiness) {
    String[] parts = challenge.split(" ", -1);
    return parts.length == 3
            && urls.contains(parts[0])
            && compareMacs(parts[2], computeMac("challenge", parts[0], parts[1]))
        ? computeProof(challenge, readiness)
        : null;
  }

  boolean verifyProof(String challenge, Readiness readiness) {
    return readiness.proof() != null
        && compareMacs(readiness.proof(), computeProof(challenge, readiness));
  }

  /**
   * Returns a bearer token that only the process {@code coordinatorId} accepts. It is useless to a
   * process that takes over the port between a proof and the next request.
   */
  public String deriveProcessToken(String coordinatorId) {
    return computeMac("process", coordinatorId);
  }

  private String computeProof(String challenge, Readiness readiness) {
    return computeMac("proof", challenge, readiness.clusterId(), readiness.coordinatorId());
  }

  private String computeMac(@Nullable String... parts) {
    try {
      Mac mac = Mac.getInstance(MAC_ALGORITHM);
      mac.init(key);
      return HexFormat.of()
          .formatHex(mac.doFinal(String.join("\n", parts).getBytes(StandardCharsets.UTF_8)));
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("The JDK lacks " + MAC_ALGORITHM, e);
    }
  }

  private static boolean compareMacs(String actual, String expected) {
    return MessageDigest.isEqual(
        actual.getBytes(StandardCharsets.UTF_8), expected.getBytes(StandardCharsets.UTF_8));
  }
}
