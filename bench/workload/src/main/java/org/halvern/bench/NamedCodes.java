package org.halvern.bench;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import org.halvern.model.query.Guard;
import org.halvern.model.query.Query;
import org.halvern.model.query.Selector;
import org.halvern.model.query.Selectors;

/**
 * The codes that a query names, births and sexes. Other events cannot matter to it, so brute force
 * is spared them.
 */
final class NamedCodes implements Predicate<String> {
  private final Set<String> codes = new HashSet<>();
  private final String[] prefixes;

  NamedCodes(Query query) {
    Set<String> found = new HashSet<>();
    List<Selector> parts = new ArrayList<>(Selectors.partsOf(query.allThatIsRead()));
    parts.add(Guard.Age.BIRTH);
    parts.add(new Selector.Prefix(Expected.SEX_PREFIX));
    for (Selector part : parts) {
      if (part instanceof Selector.Named named) {
        (named instanceof Selector.Prefix ? found : codes).add(named.text());
      } else if (part instanceof Selector.Codes set) {
        set.texts().forEach(codes::add);
      }
    }
    prefixes = found.toArray(String[]::new);
  }

  @Override
  public boolean test(String code) {
    for (String prefix : prefixes) {
      if (code.startsWith(prefix)) {
        return true;
      }
    }
    return codes.contains(code);
  }
}
