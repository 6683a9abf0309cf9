package org.halvern.storage.read;

import com.carrotsearch.hppc.IntArrayList;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import org.halvern.storage.segment.DetailColumns;

/** Reads a few tags of a segment's rows, and decodes each mix of them once. For one thread. */
final class ChosenTags {
  private static final int MOST_REMEMBERED = 1 << 10;

  final Set<String> names;
  private final DetailColumns details;
  private final int[] keys;
  private final IntArrayList pairs = new IntArrayList();
  private final Map<IntArrayList, Map<String, String>> known = new HashMap<>();

  /** The form whose pairs come first, and how many numbers they are. */
  private int form = -1;

  private int ofForm;

  ChosenTags(DetailColumns details, Set<String> names) {
    this.details = details;
    this.names = names;
    keys = names.stream().flatMapToInt(details.texts::keysOf).sorted().toArray();
  }

  Map<String, String> of(int series, int row) {
    int next = details.firstForm(series) + details.formOf(row);
    if (next != form) {
      form = next;
      pairs.clear();
      details.formTags.addPairs(form, keys, pairs);
      ofForm = pairs.size();
    }
    pairs.elementsCount = ofForm;
    details.rowTags.addPairs(row, keys, pairs);
    Map<String, String> tags = known.get(pairs);
    if (tags == null) {
      tags = details.texts.tagsIn(pairs);
      if (known.size() < MOST_REMEMBERED) {
        known.put(pairs.clone(), tags);
      }
    }
    return tags;
  }
}
