package org.halvern.storage.segment;

import com.carrotsearch.hppc.BitMixer;
import com.carrotsearch.hppc.IntArrayList;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Reads a few tags of a segment's rows, and decodes each mix of them once. Safe for many threads.
 */
public final class ChosenTags {
  private static final int MOST_MIXES = 256;
  private static final int MOST_SLOTS = 2048;

  private record OfTemplates(long templates, Map<String, String> tags) {}

  final Set<String> names;

  private final DetailColumns details;
  private final int[] keys;
  private final Map<IntArrayList, Map<String, String>> mixes = new ConcurrentHashMap<>();

  /** By a hash of the templates, where those alone decide. A race at worst loses one. */
  private final @Nullable OfTemplates[] recent;

  ChosenTags(DetailColumns details, Set<String> names) {
    this.details = details;
    this.names = names;
    keys = names.stream().flatMapToInt(details.texts::keysOf).sorted().toArray();
    recent =
        new OfTemplates
            [Math.clamp(Integer.highestOneBit(details.formOfRow.size() / 64), 1, MOST_SLOTS)];
  }

  /**
   * @param templates see {@link RowForms#templates}
   */
  public Map<String, String> of(int form, int row, long templates) {
    int slot = BitMixer.mixPhi(templates) & (recent.length - 1);
    OfTemplates known = recent[slot];
    return known != null && known.templates == templates
        ? known.tags
        : decode(form, row, templates, slot);
  }

  private Map<String, String> decode(int form, int row, long templates, int slot) {
    var pairs = new IntArrayList(2 * keys.length);
    boolean formShares = details.formTags.addPairs(form, keys, pairs);
    boolean rowShares = details.rowTags.addPairs(row, keys, pairs);
    Map<String, String> tags = mixes.get(pairs);
    if (tags == null) {
      if (mixes.size() >= MOST_MIXES) {
        mixes.clear();
      }
      tags = details.texts.tagsIn(pairs);
      mixes.put(pairs, tags);
    }
    if (formShares && rowShares) {
      recent[slot] = new OfTemplates(templates, tags);
    }
    return tags;
  }
}
