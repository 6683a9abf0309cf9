package org.halvern.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.Socket;
import java.net.URI;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

class StalledLoaderTest {
  @RegisterExtension
  static final TestCluster CLUSTER =
      new TestCluster("--sites=a,b", "--replicas=1", "--ledgers=1", "--gateways=1");

  @Test
  void aLoaderThatNeverSendsItsIdsHoldsUpNoOtherSite() throws IOException {
    URI gateway = CLUSTER.config().url(CLUSTER.node("gateway-1"));
    try (Socket stalled = new Socket(gateway.getHost(), gateway.getPort())) {
      String head =
          "POST /v1/sites/a/shared-ids HTTP/1.1\r\nHost: %s\r\nAuthorization: Bearer %s\r\nContent-Length: 100\r\nExpect: 100-continue\r\n\r\n"
              .formatted(gateway.getAuthority(), CLUSTER.directory().readAdminToken());
      stalled.getOutputStream().write(head.getBytes(UTF_8));
      // It is asked for its body only once the route reads it.
      var reply = new BufferedReader(new InputStreamReader(stalled.getInputStream(), UTF_8));
      assertThat(reply.readLine()).contains("100");

      var other = CLUSTER.ask("gateway-1", "POST", "/v1/sites/b/shared-ids");

      assertThat(other.statusCode()).as(other.body()).isEqualTo(200);
    }
  }
}
