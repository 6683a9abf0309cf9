package org.halvern.language;

import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.halvern.model.AsWritten;
import org.halvern.model.NewerTags;
import org.halvern.model.query.Selector;
import org.halvern.model.query.Selectors;

/**
 * The rows that a query AS WRITTEN finds by their concepts' ids. A site whose vocabulary is of
 * another release stores them under other codes.
 */
final class RowsById {
  private static final Selector ALL = new Selector.Prefix("");
  private static final Set<String> ID_TAGS = Set.of(NewerTags.STANDARD_ID, NewerTags.SOURCE_ID);

  private record Search(Selector rows, String key) {}

  private final IdentityHashMap<Selector, Set<Search>> searches = new IdentityHashMap<>();
  private final WrittenSets sets;

  RowsById(WrittenSets sets) {
    this.sets = sets;
  }

  /** Notes a filter that looks for ids under any code. Of those before it, only a table counts. */
  void note(Selector.TagIn filter) {
    Selector rows = ALL;
    Selector base = filter.of();
    for (; base instanceof Selector.Filtered earlier; base = earlier.of()) {
      if (earlier instanceof Selector.Tagged tag
          && tag.key().equals(AsWritten.TABLE)
          && AsWritten.TABLES.containsAll(tag.values())) {
        rows = tag.on(ALL);
      }
    }
    if (ID_TAGS.contains(filter.key()) && !filter.negated() && base.equals(ALL)) {
      note(filter.codes(), new Search(rows, filter.key()));
    }
  }

  private void note(Selector set, Search search) {
    if (searches.computeIfAbsent(set, _ -> new LinkedHashSet<>()).add(search)) {
      Selectors.childrenOf(set).forEach(part -> note(part, search));
    }
  }

  /** Those that are found by a code or an UNDER, as written. */
  List<Selector> of(Selector item) {
    List<Selector> rows = new ArrayList<>();
    for (Search search : searches.getOrDefault(item, Set.of())) {
      rows.add(new Selector.Tagged(search.rows(), search.key(), sets.codesOf(item)));
    }
    return rows;
  }
}
