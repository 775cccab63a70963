package io.lineal.cli.launch;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.net.BindException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class PortReservationsTest {
  private static final InetAddress LOOPBACK = InetAddress.ofLiteral("127.0.0.1");

  @Test
  void clustersThatStartTogetherGetDifferentPorts() throws IOException {
    List<Integer> ports = new ArrayList<>();
    try (PortReservations first = new PortReservations();
        PortReservations second = new PortReservations()) {
      // Ports that are only checked would collide about eight times.
      for (int index = 0; index < 250; index++) {
        ports.add(first.reservePort());
        ports.add(second.reservePort());
      }
    }

    assertThat(ports).doesNotHaveDuplicates();
  }

  @Test
  void portStaysReservedBetweenTheStartsOfItsServer() throws IOException {
    try (PortReservations reservations = new PortReservations()) {
      int port = reservations.reservePort();
      for (int start = 0; start < 2; start++) {
        new ServerSocket(port, 1, LOOPBACK).close();

        try (Socket other = new Socket()) {
          other.setReuseAddress(false);
          assertThatThrownBy(() -> other.bind(new InetSocketAddress(LOOPBACK, port)))
              .isInstanceOf(BindException.class);
        }
      }
    }
  }
}
