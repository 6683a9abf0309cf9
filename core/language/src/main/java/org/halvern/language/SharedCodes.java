package org.halvern.language;

import com.google.common.collect.ImmutableSetMultimap;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.halvern.model.NewerTags;
import org.halvern.model.Vocabulary;
import org.halvern.model.query.Selector;

/**
 * Gathers the concepts of one code or UNDER that share their codes with others. A site stores all
 * their rows under that code, so only the rows' ids tell them apart.
 */
final class SharedCodes {
  private final Vocabulary vocabulary;
  private final ImmutableSetMultimap<String, String> laterUsers;
  private final Set<String> ownedCodes = new TreeSet<>();
  private final Set<String> owners = new HashSet<>();
  private final Set<String> rivals = new HashSet<>();
  private final Set<String> borrowedCodes = new TreeSet<>();
  private final Set<String> borrowers = new HashSet<>();

  SharedCodes(Vocabulary vocabulary) {
    this.vocabulary = vocabulary;
    laterUsers = vocabulary.laterUsers();
  }

  /**
   * @param isTyped whether the query names that very code, and so asks for all its events
   * @return whether the code stands for all its events too
   */
  boolean add(String qualifier, String code, boolean isTyped) {
    for (String borrowed : laterUsers.inverse().get(code)) {
      borrowedCodes.add(qualifier + borrowed);
      borrowers.add(code);
    }
    if (isTyped || !laterUsers.containsKey(code)) {
      return true;
    }
    ownedCodes.add(qualifier + code);
    owners.addAll(vocabulary.synonyms(code));
    rivals.addAll(laterUsers.get(code));
    return false;
  }

  /** A row with no ids belongs to the code's owner. */
  List<Selector> selectors() {
    List<Selector> selectors = new ArrayList<>();
    if (!ownedCodes.isEmpty()) {
      Selector codes = anyOf(ownedCodes);
      selectors.add(
          new Selector.Except(
              codes, new Selector.Except(rowsOf(codes, rivals), rowsOf(codes, owners))));
    }
    if (!borrowedCodes.isEmpty()) {
      selectors.add(rowsOf(anyOf(borrowedCodes), borrowers));
    }
    return selectors;
  }

  private static Selector anyOf(Set<String> codes) {
    return new Selector.AnyOf(codes.stream().<Selector>map(Selector.Code::new).toList());
  }

  private static Selector rowsOf(Selector codes, Set<String> concepts) {
    Set<String> ids = Set.copyOf(concepts);
    return new Selector.AnyOf(
        List.of(
            new Selector.Tagged(codes, NewerTags.STANDARD_ID, ids),
            new Selector.Tagged(codes, NewerTags.SOURCE_ID, ids)));
  }
}
