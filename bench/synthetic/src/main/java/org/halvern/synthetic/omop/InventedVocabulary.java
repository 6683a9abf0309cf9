package org.halvern.synthetic.omop;

import com.google.common.base.Splitter;
import com.google.common.collect.LinkedHashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.collect.Multisets;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.StringJoiner;
import org.halvern.model.Refusal;
import org.halvern.synthetic.Seeds;
import org.halvern.synthetic.Zipf;

/**
 * A library's concepts among invented ones. It depends only on the library and its size, and the
 * hierarchy has no medical meaning. Safe for many threads.
 */
final class InventedVocabulary {
  private static final int WORDS_PER_NAME = 7;

  final NamedConcepts named;
  final List<Integer> results;
  final List<Integer> specialties;
  private final List<DomainConcepts> domains;
  private final List<String> words;
  private final Zipf wordChoice;

  InventedVocabulary(Library library, int concepts) {
    named = new NamedConcepts(library);
    results = named.results();
    specialties =
        named.all().stream().filter(c -> c.domain().equals("Provider")).map(Concept::id).toList();
    double scale = (double) concepts / OmopRecipe.ATHENA_CONCEPTS;
    domains = Arrays.stream(Domain.values()).map(d -> new DomainConcepts(d, scale, named)).toList();
    Multiset<String> counts = LinkedHashMultiset.create();
    Splitter splitter = Splitter.onPattern("[^A-Za-z0-9]").omitEmptyStrings();
    for (Concept concept : named.all()) {
      if (isInvented(concept.id())) {
        throw new Refusal(
            Refusal.Kind.BAD_INPUT,
            "the library's concept " + concept.id() + " has an id that invented concepts need");
      }
      splitter.split(concept.name()).forEach(counts::add);
    }
    words = Multisets.copyHighestCountFirst(counts).elementSet().asList();
    wordChoice = new Zipf(words.size(), 10);
  }

  DomainConcepts of(Domain domain) {
    return domains.get(domain.number());
  }

  Concept concept(int id) {
    Concept real = named.find(id);
    return real != null ? real : domains.get(domainNumber(id)).concept(id, name(id));
  }

  /** Spares the making of a name. */
  String code(int id) {
    Concept real = named.find(id);
    return (real != null ? real : domains.get(domainNumber(id)).concept(id, "")).code();
  }

  void writeNamed(RowSink out) {
    for (Concept concept : named.all()) {
      out.add(OmopTable.CONCEPT, concept.cells());
      if (concept.isStandard()) {
        map(concept.id(), concept.id(), out);
      }
      if (!concept.standard().isEmpty()) {
        List<Integer> lineage = named.lineage(concept.id());
        descend(concept.id(), lineage, 0, out);
        if (lineage.size() > 1) {
          subsume(concept.id(), lineage.get(1), out);
        }
      }
    }
  }

  void writeStandard(DomainConcepts domain, int id, RowSink out) {
    out.add(OmopTable.CONCEPT, concept(id).cells());
    map(id, id, out);
    descend(id, List.of(id), 0, out);
    for (int parent : domain.parentClasses(id)) {
      subsume(id, parent, out);
      List<Integer> above = List.of(parent);
      for (int level = 1; !above.isEmpty(); level++) {
        descend(id, above, level, out);
        above = domain.parentClasses(above.getFirst());
      }
    }
    int anchor = domain.anchorOf(id);
    if (anchor != 0) {
      subsume(id, anchor, out);
      descend(id, named.lineage(anchor), 1, out);
    }
  }

  void writeSource(DomainConcepts domain, int number, RowSink out) {
    int id = domain.source(number);
    if (isInvented(id)) {
      out.add(OmopTable.CONCEPT, concept(id).cells());
    }
    map(id, domain.targetOfSource(number), out);
  }

  private static void descend(int id, List<Integer> lineage, int firstLevel, RowSink out) {
    for (int i = 0; i < lineage.size(); i++) {
      out.add(OmopTable.CONCEPT_ANCESTOR, lineage.get(i), id, firstLevel + i, firstLevel + i);
    }
  }

  private static void map(int source, int target, RowSink out) {
    relate(source, "Maps to", target, out);
    relate(target, "Mapped from", source, out);
  }

  private static void subsume(int child, int parent, RowSink out) {
    relate(child, "Is a", parent, out);
    relate(parent, "Subsumes", child, out);
  }

  private static void relate(int from, String how, int to, RowSink out) {
    out.add(OmopTable.CONCEPT_RELATIONSHIP, from, to, how, "19700101", "20991231", "");
  }

  private String name(int id) {
    SplittableRandom random = Seeds.random(10, id);
    StringJoiner name = new StringJoiner(" ");
    for (int i = 0; i < WORDS_PER_NAME; i++) {
      name.add(words.get(wordChoice.rank(random.nextDouble())));
    }
    return name.add(random.nextInt(500) + " MG").toString();
  }

  private static boolean isInvented(int id) {
    return id >= DomainConcepts.FIRST_ID && domainNumber(id) < Domain.values().length;
  }

  private static int domainNumber(int id) {
    return (id - DomainConcepts.FIRST_ID) / DomainConcepts.IDS_PER_DOMAIN;
  }
}
