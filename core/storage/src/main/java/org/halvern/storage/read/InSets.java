package org.halvern.storage.read;

import com.carrotsearch.hppc.IntArrayList;
import com.google.common.math.IntMath;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import org.halvern.model.Bound;
import org.halvern.model.Cancellation;
import org.halvern.storage.codec.PackedColumn;
import org.halvern.storage.read.EventFilter.Constant;
import org.halvern.storage.segment.DetailColumns;
import org.halvern.storage.segment.Segment;
import org.halvern.storage.segment.TagLists;
import org.halvern.storage.segment.TagTexts;
import org.jspecify.annotations.Nullable;

/**
 * Tests the own tags of a segment's rows. It is worked out once for each template that rows turn
 * out to have. Safe for many threads: two that work out the same write the same.
 */
final class InSets {
  // How the rows of a template are decided. From the last on, by the value in a slot.
  private static final int FAIL = 1;
  private static final int PASS = 2;
  private static final int BY_THEIR_TAGS = 3;
  private static final int BY_SLOT = 4;

  private static final int WAY_BITS = 6;
  private static final int MOST_TEMPLATES_KEPT = 1 << 16;
  private static final int MOST_VERDICTS_KEPT = 256;

  /** Each form may have a filter of its own. */
  private static final int KEPT_FOR_ONE_FORM = 8;

  private static final int HEAP_BYTES_PER_VERDICT = 80;

  /** What the test reads of the rows' form. */
  record Context(Map<String, String> tags, Bound bound) {}

  /** Its fields are final, so threads share it without a lock. */
  private record Verdict(IntArrayList pairs, EventFilter resolved) {}

  private final TagLists rows;
  private final TagTexts texts;
  private final EventFilter test;
  private final int[] keys;
  private final int @Nullable [] values;
  private final Context context;

  /** A template above its way, or 0. */
  private final int[] ways;

  private final @Nullable Verdict[] verdicts;

  /**
   * @param keys the sorted numbers of those that the test reads
   * @param values likewise, if the test only asks for one of them
   */
  InSets(
      DetailColumns details,
      EventFilter test,
      int[] keys,
      int @Nullable [] values,
      Context context) {
    rows = details.rowTags;
    texts = details.texts;
    this.test = test;
    this.keys = keys;
    this.context = context;
    boolean servesManyForms = context.tags.isEmpty() && context.bound.upper() == 0;
    this.values = servesManyForms ? values : null;
    int templates = Math.min(IntMath.ceilingPowerOfTwo(rows.templates()), MOST_TEMPLATES_KEPT);
    ways = new int[servesManyForms ? templates : KEPT_FOR_ONE_FORM];
    verdicts = new Verdict[servesManyForms ? MOST_VERDICTS_KEPT : KEPT_FOR_ONE_FORM];
  }

  int heapBytes() {
    return Integer.BYTES * ways.length + HEAP_BYTES_PER_VERDICT * verdicts.length;
  }

  /** Those of a block's given lanes that pass. */
  long passing(Segment segment, int block, long lanes) {
    int[] templates = new int[PackedColumn.BLOCK];
    var _ = rows.templateOfItem.read(block, lanes, templates, 0);
    long passed = 0;
    int next = 0;
    for (long rest = lanes; rest != 0; rest &= rest - 1) {
      int lane = Long.numberOfTrailingZeros(rest);
      int way = wayOf(templates[next++]);
      if (way > PASS) {
        way = passes(segment, block * PackedColumn.BLOCK + lane, way) ? PASS : FAIL;
      }
      passed |= (long) (way - FAIL) << lane;
    }
    return passed;
  }

  private boolean passes(Segment segment, int row, int way) {
    if (way >= BY_SLOT && values != null) {
      return Arrays.binarySearch(values, rows.valueIn(way - BY_SLOT, row)) >= 0;
    }
    var pairs = new IntArrayList();
    rows.addPairs(row, keys, pairs);
    EventFilter resolved = resolve(pairs);
    return resolved instanceof Constant
        ? resolved == Constant.ALL
        : resolved.accepts(segment.values.get(row), segment.time(row));
  }

  private int wayOf(int template) {
    int known = ways[template & (ways.length - 1)];
    if (known == 0 || known >>> WAY_BITS != template) {
      known = template << WAY_BITS | findWay(template);
      ways[template & (ways.length - 1)] = known;
    }
    return known & ((1 << WAY_BITS) - 1);
  }

  private int findWay(int template) {
    var pairs = new IntArrayList();
    rows.addTemplate(template, keys, pairs);
    for (int at = 1; at < pairs.size(); at += 2) {
      if (pairs.get(at) < 0) {
        return values != null && pairs.size() == 2 ? BY_SLOT + ~pairs.get(at) : BY_THEIR_TAGS;
      }
    }
    EventFilter resolved = resolve(pairs);
    return resolved == Constant.NONE ? FAIL : resolved == Constant.ALL ? PASS : BY_THEIR_TAGS;
  }

  /** It may keep the list. */
  private EventFilter resolve(IntArrayList pairs) {
    int place = pairs.hashCode() & (verdicts.length - 1);
    Verdict known = verdicts[place];
    if (known == null || !known.pairs.equals(pairs)) {
      Cancellation.check();
      Map<String, String> tags = texts.tagsIn(pairs);
      if (!context.tags.isEmpty()) {
        tags = new HashMap<>(tags);
        tags.putAll(context.tags);
      }
      known = new Verdict(pairs, FilterResolver.forTags(test, tags, context.bound));
      verdicts[place] = known;
    }
    return known.resolved;
  }
}
