import com.google.common.io.MoreFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.halvern.storage.PreparedBulk;
import org.halvern.storage.StoreStats;

/** Loads one site as many files, and prints the CPU that each stage takes as the store grows. */
final class Loads {
  private Loads() {}

  /** Arguments: patients in the network, number of files. */
  public static void main(String[] args) throws IOException {
    int patients = Integer.parseInt(args[0]);
    int files = Integer.parseInt(args[1]);
    Path folder = Files.createTempDirectory("halvern-loads");
    var site = new Site(patients, folder);
    System.out.println("file  events stored  build ns/event  id check ns/event  adopt ms");
    for (int file = 0; file < files; file++) {
      load(site, "" + (file + 1), patients / files * file, patients / files * (file + 1));
    }
    load(site, "again", 0, patients / files);
    StoreStats stats = site.store.stats();
    System.out.printf(
        "%d segments, %.2f bytes an event, %.2f of them for queries%n",
        stats.segments(),
        (double) stats.diskBytes() / stats.rows(),
        (double) stats.queryBytes() / stats.rows());
    site.store.close();
    MoreFiles.deleteRecursively(folder);
  }

  private static void load(Site site, String label, int from, int to) throws IOException {
    long start = Site.cpuNanos();
    double events = site.generate(from, to, _ -> {});
    long generated = Site.cpuNanos();
    Path bulk = site.build(from, to);
    long built = Site.cpuNanos();
    try (PreparedBulk prepared = site.store.prepare(bulk)) {
      long checked = Site.cpuNanos();
      site.adopt(prepared);
      System.out.printf(
          "%-5s %13d %15.0f %18.0f %9.1f%n",
          label,
          site.store.stats().rows(),
          (built - generated - (generated - start)) / events,
          (checked - built) / events,
          (Site.cpuNanos() - checked) / 1e6);
    }
    MoreFiles.deleteRecursively(bulk);
  }
}
