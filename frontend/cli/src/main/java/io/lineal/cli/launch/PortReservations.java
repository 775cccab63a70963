package io.lineal.cli.launch;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.util.ArrayList;
import java.util.List;

/**
 * Keeps loopback ports for child processes, which bind them seconds later and again after each
 * restart. The kernel selects no port that a socket has bound, neither for a server nor for an
 * outgoing connection. With SO_REUSEADDR, a socket that does not listen still admits the child.
 */
public final class PortReservations implements AutoCloseable {
  private final List<Socket> sockets = new ArrayList<>();

  public int reservePort() throws IOException {
    Socket socket = new Socket();
    sockets.add(socket);
    socket.setReuseAddress(true);
    socket.bind(new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 0));
    return socket.getLocalPort();
  }

  @Override
  public void close() throws IOException {
    for (Socket socket : sockets) {
      socket.close();
    }
  }
}
