package org.halvern.gateway;

import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;
import org.halvern.model.Texts;
import org.halvern.model.Withdrawals;

/**
 * Finds the withdrawn patients whom a site's change of {@code --ids} would show under a new name.
 * The site cannot, since its list does not tell it who is hidden.
 */
final class WithdrawnNamesakes {
  private final Withdrawals list;
  private final String prefix;
  private final boolean toLocal;
  private final boolean renamesAll;
  private final boolean mayReadList;

  /** Hidden former names of the load's patients, which may be strangers' at other sites. */
  private final Set<String> suspects = new HashSet<>();

  private final NavigableSet<String> toHide = new TreeSet<>();
  private final NavigableSet<String> toErase = new TreeSet<>();

  /**
   * @param renamesAll whether a source surely changes its ids, so that later parts may follow
   * @param mayReadList whether the asker may test who is hidden
   */
  WithdrawnNamesakes(
      Withdrawals list, String site, boolean toLocal, boolean renamesAll, boolean mayReadList) {
    this.list = list;
    prefix = Texts.LOCAL_PREFIX + site + ":";
    this.toLocal = toLocal;
    this.renamesAll = renamesAll;
    this.mayReadList = mayReadList;
  }

  void noteLoaded(String id) {
    String former = toLocal ? bare(id) : prefix + bare(id);
    if (list.erases(former) && !list.erases(renamed(former))) {
      toErase.add(renamed(former));
    } else if (escapesHiding(former)) {
      suspects.add(former);
      // The site forgets the names of a source that was unloaded long ago.
      if (renamesAll && mayReadList) {
        toHide.add(renamed(former));
      }
    }
  }

  /** Takes each name that the site knows, after all of the load's. */
  void noteKnown(String name) {
    if (suspects.contains(name) || (renamesAll && escapesHiding(name))) {
      toHide.add(renamed(name));
    }
  }

  Map<String, Object> verdict() {
    toHide.removeAll(toErase);
    return Map.of(
        "showsHidden",
        !toHide.isEmpty(),
        "toHide",
        mayReadList ? toHide : List.of(),
        "toErase",
        toErase);
  }

  private boolean escapesHiding(String name) {
    return list.hides(name) && !list.hides(renamed(name));
  }

  private String renamed(String name) {
    return toLocal ? prefix + bare(name) : bare(name);
  }

  private String bare(String name) {
    return name.startsWith(prefix) ? name.substring(prefix.length()) : name;
  }
}
