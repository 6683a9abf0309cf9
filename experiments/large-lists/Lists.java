import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.common.hash.Hashing;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.KeyStore;
import java.security.cert.CertificateFactory;
import java.time.Duration;
import java.util.*;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.zip.ZipFile;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManagerFactory;
import org.halvern.client.Endpoints;
import org.halvern.client.HalvernClient;
import org.halvern.client.QueryRequest;
import org.halvern.node.config.ClusterDirectory;

/**
 * Times the lists of a large cohort with the Java client, over a link of 290 MB/s: java -cp 'lib/*'
 * Lists.java DIR TURNS. The cluster has TLS, and is on this machine. Each form runs alone, and then
 * beside a small query that is asked over and over. A figure is the median of the later half of the
 * turns, in ms. Every answer's rows must have the sum of the first's, which is printed.
 */
public class Lists {
  static final String COHORT = System.getProperty("cohort", "\"LOINC:*\" OR \"RXNORM:*\" OR \"ICD10CM:*\"");
  static final String SMALL = "\"RXNORM:83367\" THEN WITHIN 90 DAYS \"LOINC:1742-6\" > 120";
  static final double LINK_BYTES_PER_NANO = Integer.getInteger("link", 290) / 1000.0;
  static final AtomicLong linkBytes = new AtomicLong();

  public static void main(String[] words) throws Exception {
    var directory = new ClusterDirectory(Path.of(words[0]));
    int turns = Integer.parseInt(words[1]);
    String token = directory.readAdminToken();
    URI gateway = Endpoints.of(directory.readConfig()).gateways().getFirst();
    HalvernClient direct = client(gateway, directory, token);
    HalvernClient linked = client(link(gateway), directory, token);
    List<ProcessHandle> gateways = ProcessHandle.allProcesses()
        .filter(p -> p.info().arguments().map(all -> String.join(" ", all)).filter(line -> line.contains(words[0]) && line.contains("gateway-")).isPresent())
        .toList();
    List<ProcessHandle> self = List.of(ProcessHandle.current());
    QueryRequest all = QueryRequest.of(COHORT).withTimeout(Duration.ofMinutes(1));
    Path zip = Files.createTempFile("lists", ".zip");
    Map<String, Long> sums = new TreeMap<>();
    long rows = 0;
    for (boolean isBeside : List.of(false, true)) {
      List<Long> small = new CopyOnWriteArrayList<>();
      var asks = new AtomicBoolean(isBeside);
      Thread asker = Thread.ofVirtual().start(() -> {
        while (asks.get()) {
          long start = System.nanoTime();
          direct.query(QueryRequest.of(SMALL).withTimeout(Duration.ofMinutes(1)));
          small.add(since(start));
        }
      });
      for (String form : System.getProperty("forms", "members,index,export").split(",")) {
        Map<String, List<Long>> figures = new LinkedHashMap<>();
        for (int turn = 0; turn < turns; turn++) {
          System.gc();
          long gatewayCpu = cpu(gateways), clientCpu = cpu(self), bytes = linkBytes.get(), start = System.nanoTime();
          small.clear();
          JsonNode body = null;
          if (form.equals("export")) {
            linked.exportCohort(all, zip);
          } else {
            body = linked.query(all.with(form, true)).body();
          }
          long whole = since(start);
          Map<String, Long> own = new LinkedHashMap<>();
          own.put("whole", whole);
          own.put("sent", 0L);
          own.put("gateways_cpu", cpu(gateways) - gatewayCpu);
          own.put("client_cpu", cpu(self) - clientCpu);
          own.put("MB", (linkBytes.get() - bytes) / 1_000_000);
          if (isBeside) {
            own.put("small_p50", median(small));
          }
          long[] sum = {0, 0};
          start = System.nanoTime();
          if (body == null) {
            try (var file = new ZipFile(zip.toFile())) {
              body = new ObjectMapper().readTree(file.getInputStream(file.getEntry("cohort.json")));
              byte[] table = file.getInputStream(file.getEntry("cohort.csv")).readAllBytes();
              own.put("unzip", since(start));
              check(Hashing.sha256().hashBytes(table).toString().equals(body.get("tableSha256").asText()));
              new String(table, StandardCharsets.UTF_8).lines().skip(1).forEach(line -> add(sum, line, ""));
            }
          } else {
            body.path("members").forEach(name -> add(sum, name.asText(), ""));
            body.path("index").forEachEntry((name, time) -> add(sum, name, time.asText()));
            own.put("visit", since(start));
          }
          rows = body.get("count").asLong();
          check(sum[1] == rows && sums.computeIfAbsent(form, _ -> sum[0]) == sum[0]);
          own.put("sent", whole - body.at("/stats/millis").asLong());
          if (turn >= turns / 2) {
            own.forEach((name, value) -> figures.computeIfAbsent(name, _ -> new ArrayList<>()).add(value));
          }
        }
        System.out.print(form + (isBeside ? " beside:" : " alone:"));
        figures.forEach((name, values) -> System.out.print(" " + name + "=" + median(values)));
        System.out.println();
      }
      asks.set(false);
      asker.join();
    }
    System.out.println(rows + " rows; sums " + sums);
    Files.delete(zip);
  }

  static void add(long[] sum, String one, String other) {
    long mixed = (one.hashCode() * 0x9E3779B97F4A7C15L) ^ other.hashCode();
    sum[0] += mixed * (mixed >>> 29 | 1);
    sum[1]++;
  }

  static void check(boolean holds) {
    if (!holds) {
      throw new IllegalStateException("an answer is wrong");
    }
  }

  static HalvernClient client(URI gateway, ClusterDirectory directory, String token) throws Exception {
    var authorities = KeyStore.getInstance("PKCS12");
    authorities.load(null);
    authorities.setCertificateEntry("ca", CertificateFactory.getInstance("X.509").generateCertificate(Files.newInputStream(directory.tlsDir().resolve("ca.crt"))));
    var trust = TrustManagerFactory.getInstance("PKIX");
    trust.init(authorities);
    var tls = SSLContext.getInstance("TLS");
    tls.init(null, trust.getTrustManagers(), null);
    return new HalvernClient(new Endpoints(List.of(gateway), List.of(), Map.of()), token, tls, Duration.ofMinutes(1));
  }

  /** An address that leads to the gateway, no faster than the link. */
  static URI link(URI gateway) throws Exception {
    var server = new ServerSocket(0, 50, InetAddress.getByName(gateway.getHost()));
    Thread.ofPlatform().daemon().start(() -> {
      while (true) {
        try {
          Socket near = server.accept(), far = new Socket(gateway.getHost(), gateway.getPort());
          Thread.ofPlatform().daemon().start(() -> copy(near, far));
          Thread.ofPlatform().daemon().start(() -> copy(far, near));
        } catch (java.io.IOException e) {
          throw new java.io.UncheckedIOException(e);
        }
      }
    });
    return new URI("https", null, gateway.getHost(), server.getLocalPort(), null, null, null);
  }

  static void copy(Socket from, Socket to) {
    byte[] buffer = new byte[1 << 17];
    try (from; to) {
      to.setTcpNoDelay(true);
      long due = System.nanoTime();
      for (int count; (count = from.getInputStream().read(buffer)) > 0; ) {
        // A link that was idle makes up for 2 ms at most.
        due = Math.max(due, System.nanoTime() - 2_000_000) + (long) (count / LINK_BYTES_PER_NANO);
        LockSupport.parkNanos(due - System.nanoTime());
        linkBytes.addAndGet(count);
        to.getOutputStream().write(buffer, 0, count);
      }
    } catch (java.io.IOException closed) {
      // The other direction has ended.
    }
  }

  static long since(long start) {
    return (System.nanoTime() - start) / 1_000_000;
  }

  static long median(List<Long> values) {
    List<Long> sorted = new ArrayList<>(values).stream().sorted().toList();
    return sorted.isEmpty() ? -1 : sorted.get(sorted.size() / 2);
  }

  static long cpu(List<ProcessHandle> processes) {
    return processes.stream().mapToLong(p -> p.info().totalCpuDuration().orElseThrow().toMillis()).sum();
  }
}
