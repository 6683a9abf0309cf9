package org.halvern.site.source;

import com.google.common.collect.Streams;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.halvern.formats.source.LoadOrder;
import org.halvern.formats.source.SourceNames;
import org.halvern.site.proto.Source;
import org.halvern.site.state.Sources;

/**
 * The names that a source's events have been stored under.
 *
 * @param kind that of the load
 * @param insteadOf the source whose place it is about to take, or empty
 * @param sources all that the site knows, by name
 */
public record SourceLineage(
    String name, LoadOrder.Kind kind, String insteadOf, Map<String, Source> sources) {
  /**
   * Its own first. The id of a table's row is a hash of its content, which is the same row under
   * any name. That of a resource is not, since another server may have one with the same id.
   */
  public List<String> names() {
    return Streams.concat(Stream.of(name), formerNames().stream(), named()).distinct().toList();
  }

  /** Those whose place the user has said that it takes. */
  SortedSet<String> formerNames() {
    SortedSet<String> names = new TreeSet<>(get(name).getFormerNamesList());
    if (isNamed(insteadOf)) {
      names.add(insteadOf);
      names.addAll(get(insteadOf).getFormerNamesList());
    }
    names.remove(name);
    return names;
  }

  /** Emptied sources with no known successor, which a FHIR export may or may not come from. */
  List<String> presumedNames() {
    SortedSet<String> former = formerNames();
    return named()
        .filter(old -> kind == LoadOrder.Kind.RESOURCES && isAbandoned(old))
        .flatMap(old -> Stream.concat(Stream.of(old), get(old).getFormerNamesList().stream()))
        .filter(old -> !old.equals(name) && !former.contains(old))
        .toList();
  }

  /** The present name of another source, if it stands beside that of a FHIR export. */
  Optional<String> rivalOf(String other) {
    if (kind != LoadOrder.Kind.RESOURCES
        || other.equals(name)
        || formerNames().contains(other)
        || presumedNames().contains(other)) {
      return Optional.empty();
    }
    return Optional.of(
        named()
            .filter(
                now -> Sources.holdsRows(get(now)) && get(now).getFormerNamesList().contains(other))
            .findFirst()
            .orElse(other));
  }

  /** Whether any source has been emptied, and has no known successor. */
  boolean hasAbandoned() {
    return abandoned().findAny().isPresent();
  }

  Stream<String> abandoned() {
    return named().filter(this::isAbandoned);
  }

  private boolean isAbandoned(String old) {
    return get(old).getEmptiedAt() > 0
        && !Sources.holdsRows(get(old))
        && sources.values().stream().noneMatch(other -> other.getFormerNamesList().contains(old));
  }

  private Stream<String> named() {
    return sources.keySet().stream().filter(SourceLineage::isNamed).sorted();
  }

  private static boolean isNamed(String source) {
    return !source.isEmpty()
        && !source.equals(SourceNames.LEGACY)
        && SourceNames.shown(source).equals(source)
        && !SourceNames.isOfUnnamedFile(source);
  }

  private Source get(String source) {
    return sources.getOrDefault(source, Source.getDefaultInstance());
  }
}
