package org.halvern.synthetic.omop;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.stream.IntStream;
import org.halvern.synthetic.Seeds;
import org.halvern.synthetic.Zipf;

/**
 * One domain's invented concepts, their hierarchy, and which of them rows use. A twentieth of the
 * standard ones are classes in two trees. The rest are leaves, each below a class of both trees and
 * often below an <em>anchor</em>, which is a concept of the library. Safe for many threads.
 */
final class DomainConcepts {
  static final int FIRST_ID = 50_000_000;
  static final int IDS_PER_DOMAIN = 10_000_000;

  private static final int TREES = 2;
  private static final double CHILDREN_PER_CLASS = 2.7;
  private static final int MOST_SOURCES_PER_CONCEPT = 4;
  private static final int DRUG_CLASS_BREADTH = 60;

  /** The library lists these codes by the thousand. They have no descendants, and are rare. */
  private static final Set<String> FINE_GRAINED = Set.of("ICDO3", "ICD10PCS");

  private static final Set<String> FLAT = Set.of("CPT4", "HCPCS");

  private record Ranked(int id, double place) {}

  final Domain domain;
  private final int firstStandard;
  private final int firstSource;
  private final int standardCount;
  private final int treeSize;
  private final int sourceCount;
  private final int sourcesPerConcept;
  private final int[] anchors;
  private final double[] anchorWeightsSoFar;
  private final int[] byPopularity;
  private final Zipf popularity;
  private final Zipf sourceChoice;

  /** The library's source concepts, which take the place of the first invented ones. */
  private final int[] namedSources;

  DomainConcepts(Domain domain, double scale, NamedConcepts named) {
    this.domain = domain;
    firstStandard = FIRST_ID + domain.number() * IDS_PER_DOMAIN;
    firstSource = firstStandard + IDS_PER_DOMAIN / 2;
    standardCount = Math.max(80, (int) (domain.standardConcepts * scale));
    treeSize = standardCount / 40;
    List<Concept> own =
        named.all().stream()
            .filter(c -> c.domain().equals(domain.label) && !FINE_GRAINED.contains(c.vocabulary()))
            .toList();
    List<Concept> broad = own.stream().filter(DomainConcepts::hasDescendants).toList();
    anchors = broad.stream().mapToInt(Concept::id).toArray();
    anchorWeightsSoFar = weightsSoFar(broad, named);
    byPopularity = rank(own, named);
    popularity = new Zipf(byPopularity.length, domain.flatness);
    sourceCount = Math.max(byPopularity.length, (int) (domain.sourceConcepts * scale));
    sourcesPerConcept = Math.min(MOST_SOURCES_PER_CONCEPT, sourceCount / byPopularity.length);
    sourceChoice = new Zipf(sourcesPerConcept, 0.5);
    namedSources = own.stream().filter(c -> c.standard().isEmpty()).mapToInt(Concept::id).toArray();
  }

  /** The standard concept at a point of [0, 1) of the rows' distribution, as its rank. */
  int rankAt(double uniform) {
    return popularity.rank(uniform);
  }

  int standardOf(int rank) {
    return byPopularity[rank];
  }

  /** One of the source concepts that map to that rank's. */
  int sourceOf(int rank, double uniform) {
    return source(rank * sourcesPerConcept + sourceChoice.rank(uniform));
  }

  IntStream standardIds() {
    return IntStream.range(firstStandard, firstStandard + standardCount);
  }

  /** Source concepts are numbered from 0. */
  int sourceCount() {
    return sourceCount;
  }

  int source(int number) {
    return number < namedSources.length ? namedSources[number] : firstSource + number;
  }

  int targetOfSource(int number) {
    int rank = number / sourcesPerConcept;
    return rank < byPopularity.length
        ? byPopularity[rank]
        : firstStandard + (int) (Seeds.uniform(1, number) * standardCount);
  }

  /** Of an invented standard concept. */
  List<Integer> parentClasses(int id) {
    int place = id - firstStandard;
    if (place < TREES * treeSize) {
      int node = place % treeSize;
      return node == 0 ? List.of() : List.of(id - node + (int) (node / CHILDREN_PER_CLASS));
    }
    return List.of(classOfLeaf(id, 0), classOfLeaf(id, 1));
  }

  /** 0 if it has none. */
  int anchorOf(int id) {
    if (id < firstStandard + TREES * treeSize
        || id >= firstSource
        || anchors.length == 0
        || Seeds.uniform(2, id) >= domain.anchoredShare) {
      return 0;
    }
    double point = Seeds.uniform(3, id) * anchorWeightsSoFar[anchors.length - 1];
    int found = Arrays.binarySearch(anchorWeightsSoFar, point);
    return anchors[found < 0 ? ~found : found];
  }

  /** An invented concept of this domain. */
  Concept concept(int id, String name) {
    if (id < firstSource) {
      String code =
          switch (domain) {
            case DRUG -> "OMOP" + id;
            case MEASUREMENT -> (id - firstStandard + 1_000_000) + "-" + id % 10;
            default -> id + "1000119";
          };
      return new Concept(id, name, domain.label, domain.vocabulary, "Invented", "S", code, "");
    }
    int number = id - firstSource;
    String code =
        domain == Domain.CONDITION
            ? String.format(
                Locale.ROOT,
                "%c%02d.%d",
                'A' + number % 20,
                number / 20 % 100,
                1000 + number / 2000)
            : Long.toString(10_000_000_000L + id);
    boolean isWithdrawn =
        number / sourcesPerConcept >= byPopularity.length && Seeds.uniform(4, id) < 0.2;
    return new Concept(
        id,
        name,
        domain.label,
        domain.sourceVocabulary,
        "Invented",
        "",
        code,
        isWithdrawn ? "D" : "");
  }

  private int classOfLeaf(int id, int tree) {
    return firstStandard + tree * treeSize + (int) (Seeds.uniform(5 + tree, id) * treeSize);
  }

  private static boolean hasDescendants(Concept concept) {
    return !concept.standard().isEmpty()
        && !FLAT.contains(concept.vocabulary())
        && !concept.conceptClass().contains("Drug");
  }

  /** Breadth is log-normal, and greater for a concept from which definitions exclude much. */
  private static double[] weightsSoFar(List<Concept> anchors, NamedConcepts named) {
    Multiset<Integer> below = HashMultiset.create();
    named.all().forEach(c -> named.lineage(c.id()).stream().limit(2).forEach(below::add));
    double[] soFar = new double[anchors.size()];
    double sum = 0;
    for (int i = 0; i < soFar.length; i++) {
      Concept anchor = anchors.get(i);
      sum +=
          anchor.conceptClass().matches("ATC (1st|2nd|3rd)")
              ? DRUG_CLASS_BREADTH
              : below.count(anchor.id())
                  * StrictMath.exp(1.4 * Seeds.random(7, anchor.id()).nextGaussian());
      soFar[i] = sum;
    }
    return soFar;
  }

  /** The library's favourites tend to come first. */
  private int[] rank(List<Concept> own, NamedConcepts named) {
    List<Ranked> ranked = new ArrayList<>();
    for (Concept concept : own) {
      if (concept.isStandard()) {
        double favour = Math.sqrt(Math.clamp(named.uses(concept.id()), 0.3, 16));
        ranked.add(new Ranked(concept.id(), Seeds.uniform(8, concept.id()) / favour));
      }
    }
    standardIds()
        .skip((long) TREES * treeSize)
        .filter(id -> Seeds.uniform(9, id) * standardCount < domain.used)
        .forEach(id -> ranked.add(new Ranked(id, 1.3 * Seeds.uniform(8, id))));
    return ranked.stream()
        .sorted(Comparator.comparingDouble(Ranked::place))
        .limit(domain.used)
        .mapToInt(Ranked::id)
        .toArray();
  }
}
