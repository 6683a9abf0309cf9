import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.halvern.storage.files.FileRef;
import org.halvern.storage.segment.Segment;

/** Where the bytes of segments go. They must have visits and details, and no patches. */
public class Sections {
  /** Each part's name and number of sections. The rollups have what is left. */
  private static final String PARTS =
      "other 1,ids 4,id index 3,other 1,visit numbers 2,visit ids 4,other 5,moments 6,series 11,"
          + "postings 1,values 2,rollups 0,forms of series 2,form of row 1,ends 2,"
          + "variants 3,words of variants 1,texts of words 2";

  private static final int FIXED_SECTIONS = 51;

  final Map<String, Long> bytes = new LinkedHashMap<>();
  long rows, series, forms, files, disk, memory;

  public static void main(String[] args) throws IOException {
    var sum = new Sections();
    long start = Clock.nanos();
    for (Path file : filesIn(Path.of(args[0]))) {
      Segment segment = open(file);
      sum.add(file, segment);
      segment.release();
    }
    System.out.println(sum);
    System.out.printf("opening: %.0f ns a row%n", (double) (Clock.nanos() - start) / sum.rows);
  }

  static List<Path> filesIn(Path folder) throws IOException {
    try (var all = Files.walk(folder)) {
      return all.filter(file -> file.toString().matches(".*checkpoints.*\\.segment")).toList();
    }
  }

  static Segment open(Path file) throws IOException {
    ByteBuffer all = map(file);
    var ref = new FileRef(file.getFileName().toString(), all.getInt(all.limit() - 4));
    return Segment.openFresh(file.getParent(), ref, false);
  }

  private static ByteBuffer map(Path file) throws IOException {
    try (var channel = java.nio.channels.FileChannel.open(file)) {
      return channel
          .map(java.nio.channels.FileChannel.MapMode.READ_ONLY, 0, channel.size())
          .order(ByteOrder.LITTLE_ENDIAN);
    }
  }

  Sections add(Path file, Segment segment) throws IOException {
    ByteBuffer all = map(file);
    int count = (int) all.getLong(all.limit() - 12);
    int at = all.limit() - 12 - 8 * count;
    long start = 0;
    for (String part : PARTS.split(",")) {
      int space = part.lastIndexOf(' ');
      int sections = Integer.parseInt(part.substring(space + 1));
      at += 8 * (sections == 0 ? count - FIXED_SECTIONS : sections);
      long end = all.getLong(at - 8);
      bytes.merge(part.substring(0, space), end - start, Long::sum);
      start = end;
    }
    files++;
    rows += segment.rows;
    series += segment.series.size();
    for (int number = 0; number < segment.series.size(); number++) {
      forms += segment.details.formCount(number);
    }
    disk += segment.diskBytes;
    memory += segment.queryBytes;
    return this;
  }

  @Override
  public String toString() {
    var text =
        new StringBuilder(
            "%d segments, %d rows, %d series, %d forms. Bytes a row: disk %.1f, counted memory %.1f%n "
                .formatted(files, rows, series, forms, (double) disk / rows, (double) memory / rows));
    bytes.forEach((part, size) -> text.append(" %s %.2f;".formatted(part, (double) size / rows)));
    return text.toString();
  }
}
