package org.halvern.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.ObjectArrays;
import java.io.IOException;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.cert.Certificate;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;
import java.util.stream.Stream;
import javax.net.ssl.SSLSocket;
import org.halvern.cli.common.ExitCode;
import org.halvern.client.HalvernClient;
import org.halvern.client.QueryRequest;
import org.halvern.ledger.wire.Command;
import org.halvern.ledger.wire.LedgerMethods;
import org.halvern.ledger.wire.Report;
import org.halvern.ledger.wire.Request;
import org.halvern.model.Event;
import org.halvern.node.Deadline;
import org.halvern.node.LoopbackLayout;
import org.halvern.node.auth.LiveTls;
import org.halvern.node.auth.TlsMaterial;
import org.halvern.node.config.ClusterConfig;
import org.halvern.node.config.ClusterDirectory;
import org.halvern.node.config.Group;
import org.halvern.node.config.NodeConfig;
import org.halvern.node.config.Role;
import org.halvern.node.rpc.Codec;
import org.halvern.node.rpc.PeerSecurity;
import org.halvern.node.rpc.RpcClient;
import org.halvern.node.rpc.RpcException;
import org.halvern.node.rpc.RpcMethod;
import org.halvern.node.rpc.Transport;
import org.halvern.node.summaries.SiteCalls;
import org.halvern.node.summaries.SummaryCall;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

/** The install guide's steps, with TLS, and with a loopback address standing for each machine. */
@EnabledOnOs(value = OS.LINUX, disabledReason = "other systems have a single loopback address")
class ManyHostsTest {
  private static final List<String> HOSTS = List.of("x", "y", "z");
  private static final Duration AMPLE = Duration.ofSeconds(20);
  private static Path folder;
  private static ClusterDirectory operator;

  @BeforeAll
  static void install() throws IOException {
    folder = TestCluster.freshFolder(ManyHostsTest.class);
    operator = new ClusterDirectory(folder.resolve("operator"));
    int freePort = LoopbackLayout.plan(List.of(), 1, 1, 1).nodes().getFirst().httpPort();
    String hosts = "--hosts=x=127.0.0.2,y=127.0.0.3,z=127.0.0.4";
    Run.of(
            "layout",
            "--dir",
            operator.root(),
            "--sites=a,b",
            hosts,
            "--tls",
            "--first-port",
            freePort)
        .succeeded();
    bundle();
    for (String host : HOSTS) {
      onHost(host, "up", "--bootstrap").succeeded();
    }
    awaitWhole("y");
  }

  @AfterAll
  static void stop() {
    HOSTS.parallelStream().forEach(host -> onHost(host, "down").succeeded());
  }

  @Test
  void aBundleHoldsOnlyItsOwnSecrets() throws IOException {
    List<String> expected =
        new ArrayList<>(List.of("cluster.yaml", "token.hashes", "status.token", "ca.crt"));
    for (NodeConfig node : operator.readConfig().nodes()) {
      if (node.host().name().equals("x")) {
        expected.addAll(List.of(node.name() + ".key", node.name() + ".crt"));
        if (node.role() == Role.LEDGER) {
          expected.add("cluster.secret");
        }
      }
    }
    Run.of("bundle", "--dir", operator.root(), "--out", folder.resolve("copies")).succeeded();
    try (Stream<Path> tree = Files.walk(folder.resolve("copies/x"))) {
      List<Path> files = tree.filter(Files::isRegularFile).toList();
      assertThat(files.stream().map(file -> file.getFileName().toString()))
          .filteredOn(name -> !name.equals("ca.crl"))
          .containsExactlyInAnyOrderElementsOf(expected);
      for (Path file : files) {
        assertThat(file).content().doesNotContain(operator.readAdminToken());
      }
    }
    assertThat(folder.resolve("copies/x/status.token"))
        .hasSameTextualContentAs(folder.resolve("x/status.token"))
        .content()
        .isNotEqualTo(Files.readString(folder.resolve("y/status.token")));
    assertThat(Run.of("query", "--dir", folder.resolve("x"), "\"A\"").expect(ExitCode.FAILED).err())
        .contains("may not run queries");
  }

  @Test
  void aMachineIsReplacedWhileWritesAndQueriesGoOn() throws Exception {
    try (HalvernClient before = client()) {
      var current = new AtomicReference<>(before);
      try (var traffic = new Traffic(current::get, "a", "b", "MOVE")) {
        traffic.awaitRound();
        onHost("z", "down").succeeded();
        TestCluster.delete(folder.resolve("z"));
        assertThat(Run.of("status", "--dir", operator.root()).out())
            .contains("Writes and queries work", "no answer from host z");
        traffic.awaitRound();

        Path file = operator.configFile();
        Files.writeString(file, Files.readString(file).replace("127.0.0.4", "127.0.0.5"));
        bundle();
        onHost("z", "up").succeeded();
        awaitWhole("z");

        // From here each majority needs the new machine.
        try (HalvernClient after = client()) {
          current.set(after);
          traffic.awaitRound();
          onHost("x", "down").succeeded();
          traffic.awaitRound();
          onHost("x", "up").succeeded();
          awaitWhole("x");
          assertThat(after.query(QueryRequest.of("\"MOVE:1\"")).requireComplete().count())
              .isGreaterThan(4);
          current.set(before);
          traffic.awaitRound();
        }
      }
    }
  }

  @Test
  void aSiteIsAddedOnOldAndNewMachinesAndRetiredWhileTrafficGoesOn() throws Exception {
    ClusterConfig before = operator.readConfig();
    Map<String, String> hostOfReplica = Map.of("c-1", "w", "c-2", "x");
    var query = QueryRequest.of("\"JOINED\"");
    try (HalvernClient client = client();
        var traffic = new Traffic(() -> client, "a", "b", "GROW")) {
      assertThat(asOperator("add-site", "--site=c").expect(ExitCode.BAD_INPUT).err())
          .contains("--hosts");
      asOperator("add-site", "--site=c", "--replicas=2", "--hosts=w=127.0.0.6,x").succeeded();
      bundle();
      assertThat(asOperator("add-site", "--site=c").succeeded().out())
          .contains("on w: halvern up --dir BUNDLE --node c-1 --bootstrap");
      traffic.awaitRound();
      try {
        hostOfReplica.forEach(
            (node, host) -> onHost(host, "up", "--node", node, "--bootstrap").succeeded());
        awaitWhole("w");
        try (HalvernClient knowing = client()) {
          knowing.write("c", List.of(new Event("e", 1, false, "p", "JOINED", 0, Double.NaN, "")));
        }
        assertThat(client.query(query).requireComplete().count()).isOne();
        asOperator("retire-site", "--site=c", "--yes").succeeded();
        traffic.awaitRound();
      } finally {
        hostOfReplica.forEach((node, host) -> onHost(host, "down", "--node", node).succeeded());
      }
      Certificate retired = certificateIn(operator.tlsDir().resolve("c-1.crt"));
      bundle();
      traffic.awaitRound();
      assertThat(new LiveTls(operator, "a-1").revokes(retired)).isTrue();
      assertThat(client.query(query).requireComplete().count()).isZero();
    }
    assertThat(operator.readConfig()).isEqualTo(before);
    assertThat(folder.resolve("x/secrets/tls/c-2.key")).doesNotExist();
    awaitWhole("x");
  }

  @Test
  void everyCertificateIsReplacedAndTheOldOnesRevokedWhileTrafficGoesOn() throws Exception {
    Map<String, BigInteger> before = new HashMap<>();
    for (NodeConfig node : operator.readConfig().nodes()) {
      before.put(node.name(), serialNumberShownBy(node.name()));
    }
    try (HalvernClient client = client();
        var traffic = new Traffic(() -> client, "a", "b", "RENEW")) {
      bundle("--renew");
      for (var node : before.entrySet()) {
        while (serialNumberShownBy(node.getKey()).equals(node.getValue())) {
          traffic.awaitRound();
          Thread.sleep(20);
        }
      }
      bundle("--revoke");
      for (Deadline linksCut = Deadline.after(Duration.ofSeconds(3)); !linksCut.passed(); ) {
        traffic.awaitRound();
      }
      traffic.awaitRound();
    }
    awaitWhole("x");
  }

  @Test
  void aCertificateServesOnlyItsOwnRoleAndNothingOnceRevoked() throws Exception {
    // A copy of a-3's key, as a thief would hold it, with no news of revocations.
    var stolen = new ClusterDirectory(folder.resolve("stolen"));
    for (String file : List.of("ca.crt", "a-3.key", "a-3.crt")) {
      Files.copy(
          operator.tlsDir().resolve(file), Files.createDirectories(stolen.tlsDir()).resolve(file));
    }
    var tls = new PeerSecurity.MutualTls(new LiveTls(stolen, "a-3"));
    try (var transport = new Transport(tls);
        var rpc = new RpcClient(transport, new Group(operator.readConfig().id(), "site a"));
        HalvernClient client = client();
        var traffic = new Traffic(() -> client, "a", "b", "STOLEN")) {
      Function<String, CompletableFuture<?>> report =
          site -> {
            var command = Command.newBuilder().setSite(site).setReport(Report.getDefaultInstance());
            Request request = Request.newBuilder().setCommand(command).build();
            return rpc.call(nodeNamed("ledger-1"), LedgerMethods.CALL, request, AMPLE);
          };
      var consensus = RpcMethod.unary("replication.v1/Peer", Codec.BYTES, Codec.BYTES, Role.SITE);
      assertThat(report.apply("a")).succeedsWithin(AMPLE);
      assertThatThrownBy(report.apply("b")::join).hasMessageContaining("a-3 may not send");
      for (String other : List.of("b-1", "ledger-1")) {
        // Votes, appends and proposals all go through this one method.
        assertThatThrownBy(rpc.call(nodeNamed(other), consensus, new byte[0], AMPLE)::join)
            .hasMessageContaining("a-3 is not in the group of " + other);
      }
      assertThatThrownBy(
              rpc.call(
                      nodeNamed("b-1"),
                      SiteCalls.SUMMARIZE,
                      SummaryCall.getDefaultInstance(),
                      AMPLE)
                  ::join)
          .hasMessageContaining("a site may not call");

      bundle("--renew", "--revoke", "--node=a-3");
      // The connection that it already has is cut, and then it can make no other.
      Deadline limit = Deadline.after(AMPLE);
      while (report.apply("a").handle((_, failure) -> failure == null).join() && !limit.passed()) {
        Thread.sleep(100);
      }
      traffic.awaitRound();
      Thread.sleep(100);
      assertThatThrownBy(report.apply("a")::join).hasCauseInstanceOf(RpcException.class);
    }
    awaitWhole("x");
  }

  @Test
  void theHttpPortTakesOnlyTls13AndAnyHostHeader() throws Exception {
    NodeConfig node = nodeNamed("gateway-1");
    var sockets = TlsMaterial.load(operator, node.name()).sslContext().getSocketFactory();
    try (var old = (SSLSocket) sockets.createSocket(node.host().address(), node.httpPort())) {
      old.setEnabledProtocols(new String[] {"TLSv1.2"});
      assertThatThrownBy(old::startHandshake).isInstanceOf(IOException.class);
    }
    try (var socket = sockets.createSocket(node.host().address(), node.httpPort())) {
      socket
          .getOutputStream()
          .write("GET /health HTTP/1.0\r\nHost: alias.example\r\n\r\n".getBytes(UTF_8));
      assertThat(new String(socket.getInputStream().readAllBytes(), UTF_8)).endsWith("ok\n");
    }
  }

  private static BigInteger serialNumberShownBy(String name) throws IOException {
    NodeConfig node = nodeNamed(name);
    var sockets = TlsMaterial.load(operator, name).sslContext().getSocketFactory();
    try (var socket = (SSLSocket) sockets.createSocket(node.host().address(), node.httpPort())) {
      return ((X509Certificate) socket.getSession().getPeerCertificates()[0]).getSerialNumber();
    }
  }

  private static NodeConfig nodeNamed(String name) {
    return operator.readConfig().node(name).orElseThrow();
  }

  private static HalvernClient client() throws IOException {
    ClusterConfig config = operator.readConfig();
    return HalvernClient.forCluster(operator, config, operator.readAdminToken());
  }

  private static void bundle(String... options) {
    asOperator(
            ObjectArrays.concat(new String[] {"bundle", "--out=" + folder}, options, String.class))
        .succeeded();
  }

  private static Run asOperator(String... words) {
    return Run.of(Stream.concat(Stream.of(words), Stream.of("--dir", operator.root())).toArray());
  }

  private static void awaitWhole(String askingHost) {
    Run.of("status", "--dir", folder.resolve(askingHost), "--wait", 120).succeeded();
  }

  private static Run onHost(String host, String... words) {
    return Run.of(
        Stream.concat(Stream.of(words), Stream.of("--dir", folder.resolve(host), "--host", host))
            .toArray());
  }

  private static Certificate certificateIn(Path file) throws Exception {
    try (var in = Files.newInputStream(file)) {
      return CertificateFactory.getInstance("X.509").generateCertificate(in);
    }
  }
}
