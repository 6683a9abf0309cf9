package org.halvern.site.source;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.halvern.formats.dataset.SystemMap;
import org.halvern.formats.dataset.Tags;
import org.halvern.model.Event;
import org.halvern.model.Qualifiers;
import org.halvern.model.RepeatedTags;

/**
 * Stops a load that respells a code system, if a correction would keep a code of it. A correction
 * follows only what its row gives, so a code that a person has typed stays as it is.
 */
final class OutdatedCodes {
  private static final Set<String> CODED_TAGS = Set.of(Tags.RESULT, Tags.SPECIALTY);

  private final LoadRequest request;
  private final Set<String> prefixes;
  private final List<Event> doubted = new ArrayList<>();

  OutdatedCodes(LoadRequest request) {
    this.request = request;
    prefixes = Set.copyOf(request.order().respelled());
  }

  /** Takes each correction of the load's source. */
  void note(Event correction) {
    if (!prefixes.isEmpty()
        && !correction.deleted()
        && respelledIn(correction).findAny().isPresent()) {
      doubted.add(correction);
    }
  }

  /**
   * To be asked once the corrections have followed their rows.
   *
   * @param leftOut the load's events, by the ids of the corrections that stand for them
   */
  void stopIfAny(StoredCorrections corrections, Map<String, List<Event>> leftOut) {
    for (Event correction : doubted) {
      List<String> todays =
          leftOut.getOrDefault(correction.id(), List.of()).stream()
              .flatMap(OutdatedCodes::codesIn)
              .toList();
      respelledIn(corrections.asRevised(correction))
          .filter(code -> !todays.contains(code))
          .forEach(
              code ->
                  request.stop(
                      ("at site %s, the event %s was corrected by id, and would keep the code %s,"
                              + " though this load spells that system's codes otherwise. Correct it"
                              + " to the new spelling and load again, or give --yes to keep it as it is")
                          .formatted(request.site(), correction.id(), code)));
    }
  }

  private Stream<String> respelledIn(Event event) {
    return codesIn(event).filter(code -> SystemMap.hasPrefixAmong(prefixes, code));
  }

  private static Stream<String> codesIn(Event event) {
    return Stream.concat(
        Stream.of(event.code().substring(Qualifiers.of(event.code()).length())),
        event.details().tags().entrySet().stream()
            .filter(tag -> CODED_TAGS.contains(RepeatedTags.plainKey(tag.getKey())))
            .map(Map.Entry::getValue));
  }
}
