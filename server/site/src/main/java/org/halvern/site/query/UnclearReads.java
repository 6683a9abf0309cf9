package org.halvern.site.query;

import com.google.common.collect.ImmutableListMultimap;
import com.google.common.collect.Maps;
import com.google.common.collect.Multimaps;
import java.util.Collection;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.halvern.match.site.SiteMatcher;
import org.halvern.match.wire.PreparedPlan;
import org.halvern.model.AsWritten;
import org.halvern.model.Event;
import org.halvern.model.Refusal;
import org.halvern.model.RepeatedTags;
import org.halvern.model.SiteVersion;
import org.halvern.model.query.Measure;
import org.halvern.model.query.Selector;
import org.halvern.model.query.Selectors;
import org.halvern.site.state.SiteState;
import org.halvern.site.state.UnclearCorrections;

/**
 * Keeps a query from silently misreading what earlier releases stored. It refuses one that would
 * read one of the {@link UnclearCorrections} as written.
 */
public record UnclearReads(String site, SiteState state, UnclearCorrections unclear)
    implements SiteMatcher.PlanCheck {
  @Override
  public boolean mayHaveEarlierDataSets(SiteVersion version) {
    return state.contents().earlierDataSets().mayBeAt(version.position());
  }

  @Override
  public void check(PreparedPlan plan, SiteVersion version) {
    List<Selector> written =
        plan.program().selectors().stream()
            .filter(each -> Selectors.has(each, Selector.Written.class::isInstance))
            .toList();
    List<Event> corrections =
        written.isEmpty() ? List.of() : unclear.in(state.contents(), version.position());
    if (corrections.isEmpty()) {
      return;
    }
    // Which queries are refused would tell a blurred token the codes and tags of one patient.
    if (plan.plan.probes().threshold().hidesFew()
        || !new Reach(corrections).of(new Selector.AnyOf(written)).isEmpty()) {
      throw new Refusal(
          Refusal.Kind.BAD_INPUT,
          ("site %s has corrections from release 0.2.0 whose tags may hide what they changed, so"
                  + " this query cannot be run exactly AS WRITTEN, as ATLAS definitions are. Its"
                  + " operator must send them again; \"halvern status\" lists them")
              .formatted(site));
    }
  }

  /** Which of some events a selector may accept, whatever their dates, ends and values are. */
  private static final class Reach {
    private final ImmutableListMultimap<String, Event> byCode;
    private final IdentityHashMap<Selector, Collection<Event>> ofLists = new IdentityHashMap<>();

    Reach(List<Event> events) {
      byCode = Multimaps.index(events, Event::code);
    }

    Collection<Event> of(Selector selector) {
      return switch (selector) {
        case Selector.Code(String code) -> byCode.get(code);
        case Selector.Prefix(String start) ->
            byCode.values().stream().filter(event -> event.code().startsWith(start)).toList();
        case Selector.Codes codes ->
            byCode.values().stream().filter(event -> codes.has(event.code())).toList();
        case Selector.AnyOf any -> ofList(any);
        case Selector.Except except -> of(except.accepted());
        case Selector.Filtered filter ->
            of(filter.of()).stream().filter(event -> mayPass(filter, event)).toList();
        case Selector.Under _ -> byCode.values();
      };
    }

    /** A list that many selectors share is read once. */
    private Collection<Event> ofList(Selector.AnyOf any) {
      Collection<Event> reached = ofLists.get(any);
      if (reached == null) {
        reached =
            any.branches().stream().flatMap(each -> of(each).stream()).collect(Collectors.toSet());
        ofLists.put(any, reached);
      }
      return reached;
    }

    /** With its stale tags or without them. */
    private static boolean mayPass(Selector.Filtered filter, Event event) {
      Predicate<Map<String, String>> test =
          switch (filter) {
            case Selector.Tagged(Selector _, String key, Set<String> values) ->
                tags -> RepeatedTags.hasAny(tags, key, values);
            case Selector.Measured(Selector _, Measure.OfTags measure) -> measure::holds;
            default -> _ -> true;
          };
      Map<String, String> tags = event.details().tags();
      return Stream.of(tags, Maps.filterKeys(tags, key -> !AsWritten.OWN_FIELDS.contains(key)))
          .anyMatch(test);
    }
  }
}
