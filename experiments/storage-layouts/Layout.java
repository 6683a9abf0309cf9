import com.carrotsearch.hppc.LongArrayList;
import java.util.Arrays;
import org.halvern.model.Timelines;
import org.halvern.model.query.Selector;

/** A way to store timelines. */
interface Layout {
  Timelines.Selection select(Selector selector);

  /** The bytes that queries read. */
  long bytes();

  static void sortDistinct(LongArrayList instants) {
    long[] times = instants.buffer;
    Arrays.sort(times, 0, instants.size());
    int kept = 0;
    for (int i = 0; i < instants.size(); i++) {
      if (kept == 0 || times[kept - 1] != times[i]) {
        times[kept++] = times[i];
      }
    }
    instants.elementsCount = kept;
  }
}
