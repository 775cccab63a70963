package io.lineal.rpc;

import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.EOFException;
import java.io.IOException;
import java.security.MessageDigest;
import java.security.SecureRandom;
import org.jspecify.annotations.Nullable;

/**
 * Mutual challenge-response authentication. The secret never crosses the network, and the server
 * sends its proof last, so a client without the secret obtains nothing to test guesses against.
 * Each proof covers the TLS session's exported key, so it is useless in any other session.
 */
final class Handshake {
  static final int VERSION = 5;

  /** "LNL" and the protocol version. */
  private static final int MAGIC = 0x4c4e4c00 | VERSION;

  private static final int TOKEN_SIZE = 32;
  private static final byte[] CLIENT_ROLE = {'C'};
  private static final byte[] SERVER_ROLE = {'S'};
  private static final SecureRandom RANDOM = new SecureRandom();

  private final DataInputStream input;
  private final DataOutputStream output;
  private final @Nullable Secret secret;
  private final byte[] channelBinding;
  private final String peerName;

  Handshake(Connection connection, @Nullable Secret secret, byte[] channelBinding) {
    this.input = connection.getInput();
    this.output = connection.getOutput();
    this.secret = secret;
    this.channelBinding = channelBinding;
    this.peerName = connection.toString();
  }

  /** Ends the handshake. Plans and messages may differ between releases of one protocol version. */
  void exchangeRelease(String release) throws IOException {
    output.writeUTF(release);
    output.flush();
    String peerRelease = input.readUTF();
    if (!peerRelease.equals(release)) {
      throw new AuthenticationException(
          peerName,
          "runs Lineal %s, but this process runs %s; run the same Lineal release on all processes"
              .formatted(peerRelease, release));
    }
  }

  void authenticateAsClient() throws IOException {
    byte[] clientNonce = sendNonce();
    byte[] serverNonce = receiveNonce(readServerMagic());
    output.write(computeProof(CLIENT_ROLE, clientNonce, serverNonce));
    output.flush();
    if (!input.readBoolean()) {
      throw new AuthenticationException(
          peerName, "refused the worker secret; all processes of a cluster need the same one");
    }
    if (!MessageDigest.isEqual(readToken(), computeProof(SERVER_ROLE, clientNonce, serverNonce))) {
      throw new AuthenticationException(peerName, "does not know the worker secret");
    }
  }

  void authenticateAsServer() throws IOException {
    int clientMagic = input.readInt();
    if (isOtherVersion(clientMagic)) {
      // The answer lets the client name both versions too.
      sendNonce();
    }
    byte[] clientNonce = receiveNonce(clientMagic);
    byte[] serverNonce = sendNonce();
    boolean accepted =
        MessageDigest.isEqual(readToken(), computeProof(CLIENT_ROLE, clientNonce, serverNonce));
    output.writeBoolean(accepted);
    if (accepted) {
      output.write(computeProof(SERVER_ROLE, clientNonce, serverNonce));
    }
    output.flush();
    if (!accepted) {
      throw new AuthenticationException(peerName, "presented a missing or wrong worker secret");
    }
  }

  private byte[] sendNonce() throws IOException {
    byte[] nonce = new byte[TOKEN_SIZE];
    RANDOM.nextBytes(nonce);
    output.writeInt(MAGIC);
    output.write(nonce);
    output.flush();
    return nonce;
  }

  private int readServerMagic() throws IOException {
    try {
      return input.readInt();
    } catch (EOFException e) {
      throw new AuthenticationException(
          peerName,
          "closed the connection without answering the handshake; it may be stopping, or have an older protocol, and this process has version "
              + VERSION);
    }
  }

  private static boolean isOtherVersion(int magic) {
    return magic != MAGIC && magic >>> 8 == MAGIC >>> 8;
  }

  private byte[] receiveNonce(int magic) throws IOException {
    if (isOtherVersion(magic)) {
      throw new AuthenticationException(
          peerName,
          "has protocol version %d, but this process has version %d; run the same Lineal release on all processes"
              .formatted(magic & 0xff, VERSION));
    }
    if (magic != MAGIC) {
      throw new AuthenticationException(
          peerName,
          "sent header %08x, expected %08x; check the port, and that TLS is on at both ends or neither"
              .formatted(magic, MAGIC));
    }
    return readToken();
  }

  private byte[] readToken() throws IOException {
    byte[] token = new byte[TOKEN_SIZE];
    input.readFully(token);
    return token;
  }

  private byte[] computeProof(byte[] role, byte[] clientNonce, byte[] serverNonce) {
    return secret == null
        ? new byte[TOKEN_SIZE]
        : secret.computeMac(role, clientNonce, serverNonce, channelBinding);
  }
}
