package org.halvern.storage.read;

import com.carrotsearch.hppc.IntArrayList;
import com.carrotsearch.hppc.LongObjectHashMap;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import org.halvern.storage.segment.DetailColumns;
import org.halvern.storage.segment.TagLists;

/** Reads a few tags of a segment's rows, and decodes each mix of them once. For one thread. */
final class ChosenTags {
  private static final int MOST_REMEMBERED = 1 << 12;

  final Set<String> names;
  private final DetailColumns details;
  private final int[] keys;
  private final IntArrayList pairs = new IntArrayList();
  private final Map<IntArrayList, Map<String, String>> known = new HashMap<>();

  /** By the templates of a form and a row, where those alone decide. */
  private final LongObjectHashMap<Map<String, String>> byTemplates = new LongObjectHashMap<>();

  ChosenTags(DetailColumns details, Set<String> names) {
    this.details = details;
    this.names = names;
    keys = names.stream().flatMapToInt(details.texts::keysOf).sorted().toArray();
  }

  Map<String, String> of(int series, int row) {
    int form = details.firstForm(series) + details.formOf(row);
    long templates =
        templateOf(details.formTags, form) << Integer.SIZE | templateOf(details.rowTags, row);
    Map<String, String> tags = byTemplates.get(templates);
    if (tags != null) {
      return tags;
    }
    if (known.size() + byTemplates.size() >= MOST_REMEMBERED) {
      known.clear();
      byTemplates.clear();
    }
    pairs.clear();
    boolean formShares = details.formTags.addPairs(form, keys, pairs);
    boolean rowShares = details.rowTags.addPairs(row, keys, pairs);
    tags = known.get(pairs);
    if (tags == null) {
      tags = details.texts.tagsIn(pairs);
      known.put(pairs.clone(), tags);
    }
    if (formShares && rowShares) {
      byTemplates.put(templates, tags);
    }
    return tags;
  }

  private static long templateOf(TagLists lists, int item) {
    return lists.isEmpty() ? 0 : lists.templateOfItem.get(item);
  }
}
