package org.halvern.node;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.io.ByteStreams;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.net.SocketException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import org.halvern.node.auth.Authenticator;
import org.halvern.node.auth.Permission;
import org.halvern.node.config.ClusterDirectory;
import org.halvern.node.http.HospitalVeto;
import org.halvern.node.http.HttpServer;
import org.halvern.node.http.Json;
import org.halvern.node.http.RequestBody;
import org.halvern.node.http.StreamedReply;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A hospital takes back one of its two tokens, while requests with both are under way. */
@Timeout(60)
class VetoUnderWayTest {
  private static final String KEPT = "a:kept";
  private static final String VETOED = "a:vetoed";
  private static final int EXPORT_BYTES = 64 << 20;

  private final CountDownLatch arrived = new CountDownLatch(2);
  private final CountDownLatch hasPlace = new CountDownLatch(1);
  private ClusterDirectory directory;
  private Node node;

  @BeforeEach
  void start(@TempDir Path folder) throws IOException {
    directory = LoopbackLayout.create(folder, List.of("a"), 1, 1, 1);
    list("{kept: %s, vetoed: %s}".formatted(Authenticator.hash(KEPT), Authenticator.hash(VETOED)));
    node = Node.start(directory, "a-1", context -> addRoutes(context.http()));
  }

  private AutoCloseable addRoutes(HttpServer http) {
    http.get(
        "/export",
        Permission.export("a"),
        (request, _) -> {
          arrived.countDown();
          hasPlace.await();
          StreamedReply.send(
              request,
              "text/csv",
              out -> {
                for (int megabytes = 0; megabytes < EXPORT_BYTES >> 20; megabytes++) {
                  out.write(new byte[1 << 20]);
                }
              });
        });
    http.post(
        "/load",
        Permission.write("a"),
        (request, _) -> {
          arrived.countDown();
          Json.send(request, 200, ByteStreams.exhaust(RequestBody.open(request, 100)));
        });
    return () -> {};
  }

  @AfterEach
  void stop() {
    node.close();
  }

  private void list(String tokens) throws IOException {
    ClusterDirectory.writePrivately(directory.hospitalFile("a"), "version: 1\ntokens: " + tokens);
  }

  private void veto() throws IOException {
    list("{kept: %s}".formatted(Authenticator.hash(KEPT)));
    node.hospitalFile().refresh();
  }

  private Socket begin(String request, String ownToken, int bodyBytes) throws IOException {
    var socket = new Socket(InetAddress.getLoopbackAddress(), node.self().httpPort());
    String head =
        "%s HTTP/1.1\r\nHost: a\r\nConnection: close\r\nAuthorization: Bearer %s\r\n%s: %s\r\nContent-Length: %d\r\n\r\n"
            .formatted(
                request, directory.readAdminToken(), HospitalVeto.HEADER, ownToken, bodyBytes);
    socket.getOutputStream().write(head.getBytes(UTF_8));
    return socket;
  }

  private static String statusAt(Socket socket) throws IOException {
    return new String(socket.getInputStream().readNBytes(12), UTF_8).substring(9);
  }

  @Test
  void anExportThatHasBegunIsCutOff() throws IOException {
    hasPlace.countDown();
    try (Socket kept = begin("GET /export", KEPT, 0);
        Socket vetoed = begin("GET /export", VETOED, 0)) {
      assertThat(List.of(statusAt(kept), statusAt(vetoed))).containsOnly("200");
      veto();

      // Only a reset takes back what the replica's socket still holds.
      assertThatThrownBy(() -> ByteStreams.exhaust(vetoed.getInputStream()))
          .isInstanceOf(SocketException.class);
      assertThat(ByteStreams.exhaust(kept.getInputStream())).isGreaterThan(EXPORT_BYTES);
    }
  }

  @Test
  void anExportThatWaitsIsRefused() throws Exception {
    try (Socket kept = begin("GET /export", KEPT, 0);
        Socket vetoed = begin("GET /export", VETOED, 0)) {
      arrived.await();
      veto();
      hasPlace.countDown();

      assertThat(List.of(statusAt(kept), statusAt(vetoed))).containsExactly("200", "403");
    }
  }

  @Test
  void aBodyThatIsOnItsWayIsRefused() throws Exception {
    try (Socket kept = begin("POST /load", KEPT, 1);
        Socket vetoed = begin("POST /load", VETOED, 1)) {
      arrived.await();
      veto();
      kept.getOutputStream().write(0);
      vetoed.getOutputStream().write(0);

      assertThat(List.of(statusAt(kept), statusAt(vetoed))).containsExactly("200", "403");
    }
  }
}
