import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.KeyStore;
import java.security.cert.CertificateFactory;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.zip.ZipFile;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManagerFactory;
import org.halvern.client.Endpoints;
import org.halvern.client.HalvernClient;
import org.halvern.client.QueryRequest;
import org.halvern.node.config.ClusterDirectory;

/**
 * Times the lists of all patients of a generated cluster on this machine, with the Java client:
 * java -cp 'lib/*' Lists.java DIR TURNS [QUERY...]. Each QUERY is asked over and over beside them.
 * The cluster has TLS. Its gateways take turns, so that each may run another build.
 */
public class Lists {
  public static void main(String[] words) throws Exception {
    var directory = new ClusterDirectory(Path.of(words[0]));
    var client = HalvernClient.forCluster(directory, directory.readConfig(), directory.readAdminToken());
    List<ProcessHandle> gateways = ProcessHandle.allProcesses()
        .filter(p -> p.info().arguments().map(all -> String.join(" ", all)).filter(line -> line.contains(words[0]) && line.contains("gateway-")).isPresent())
        .toList();
    List<ProcessHandle> self = List.of(ProcessHandle.current());
    List<List<Long>> beside = new ArrayList<>();
    for (String text : List.of(words).subList(2, words.length)) {
      List<Long> times = Collections.synchronizedList(new ArrayList<>());
      beside.add(times);
      Thread.ofVirtual().start(() -> {
        while (true) {
          long start = System.nanoTime();
          client.query(QueryRequest.of(text).withTimeout(Duration.ofMinutes(1)));
          times.add((System.nanoTime() - start) / 1_000_000);
        }
      });
    }
    var authorities = KeyStore.getInstance("PKCS12");
    authorities.load(null);
    authorities.setCertificateEntry("ca", CertificateFactory.getInstance("X.509").generateCertificate(Files.newInputStream(directory.tlsDir().resolve("ca.crt"))));
    var trust = TrustManagerFactory.getInstance("PKIX");
    trust.init(authorities);
    var tls = SSLContext.getInstance("TLS");
    tls.init(null, trust.getTrustManagers(), null);
    String token = directory.readAdminToken();
    List<HalvernClient> each = Endpoints.of(directory.readConfig()).gateways().stream()
        .map(one -> new HalvernClient(new Endpoints(List.of(one), List.of(), Map.of()), token, tls, Duration.ofMinutes(1))).toList();
    QueryRequest all = QueryRequest.of("\"*\"").withTimeout(Duration.ofMinutes(1));
    Path zip = Files.createTempFile("lists", ".zip");
    for (String form : System.getProperty("forms", "members,index,export").split(",")) {
      for (int turn = 0; turn < Integer.parseInt(words[1]); turn++) {
        long gatewayCpu = cpu(gateways), clientCpu = cpu(self), start = System.nanoTime();
        beside.forEach(List::clear);
        HalvernClient asker = each.get(turn % each.size());
        JsonNode body = null;
        if (form.equals("export")) {
          asker.exportCohort(all, zip);
        } else {
          body = asker.query(all.with(form, true)).body();
        }
        long millis = (System.nanoTime() - start) / 1_000_000;
        if (body == null) {
          try (var file = new ZipFile(zip.toFile())) {
            body = new ObjectMapper().readTree(file.getInputStream(file.getEntry("cohort.json")));
          }
        }
        long found = body.at("/stats/millis").asLong();
        System.out.printf("gateway-%d %-8s %d rows: found %5d ms, sent %5d; CPU of gateways %5d, client %5d; zip %d MB",
            turn % each.size() + 1, form, body.get("count").asLong(), found, millis - found, cpu(gateways) - gatewayCpu, cpu(self) - clientCpu, Files.size(zip) / 1_000_000);
        for (List<Long> times : beside) {
          List<Long> sorted = new ArrayList<>(times).stream().sorted().toList();
          System.out.printf("; %d beside, p50 %s", sorted.size(), sorted.isEmpty() ? "-" : sorted.get(sorted.size() / 2));
        }
        System.out.println();
      }
    }
    Files.delete(zip);
  }

  static long cpu(List<ProcessHandle> processes) {
    return processes.stream().mapToLong(p -> p.info().totalCpuDuration().orElseThrow().toMillis()).sum();
  }
}
