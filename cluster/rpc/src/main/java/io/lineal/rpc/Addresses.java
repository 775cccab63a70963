package io.lineal.rpc;

import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import java.net.InetSocketAddress;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The {@code host:port} form of socket addresses. */
public final class Addresses {
  private static final Pattern HOST_AND_PORT =
      Pattern.compile("(?:\\[([^\\]]+)]|([^\\s:/\\[\\]]+)):(\\d{1,5})");

  private Addresses() {}

  /** Returns an unresolved address, so that each connection looks the host up again. */
  public static InetSocketAddress parseAddress(String text) {
    Matcher matcher = HOST_AND_PORT.matcher(text.strip());
    if (!matcher.matches() || Integer.parseInt(matcher.group(3)) > 65535) {
      throw new LinealException(
          ErrorCode.INVALID_ARGUMENT,
          "Invalid address '%s'; expected host:port, such as 10.0.0.5:7401".formatted(text));
    }
    String host = matcher.group(1) != null ? matcher.group(1) : matcher.group(2);
    return InetSocketAddress.createUnresolved(host, Integer.parseInt(matcher.group(3)));
  }

  public static String formatAddress(InetSocketAddress address) {
    String host = address.getHostString();
    return (host.contains(":") ? "[" + host + "]" : host) + ":" + address.getPort();
  }

  public static InetSocketAddress resolveAddress(InetSocketAddress address) {
    return address.isUnresolved()
        ? new InetSocketAddress(address.getHostString(), address.getPort())
        : address;
  }
}
