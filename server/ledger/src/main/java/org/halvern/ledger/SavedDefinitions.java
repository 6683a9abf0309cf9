package org.halvern.ledger;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Utf8;
import com.google.common.collect.AbstractIterator;
import java.time.Duration;
import java.time.Instant;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.halvern.ledger.wire.AuditEntry;
import org.halvern.ledger.wire.Command;
import org.halvern.ledger.wire.Definition;
import org.halvern.ledger.wire.DefinitionPage;
import org.halvern.ledger.wire.ListDefinitions;
import org.halvern.ledger.wire.Nothing;
import org.halvern.ledger.wire.Result;
import org.halvern.model.DefinitionLibrary;
import org.halvern.model.Refusal;
import org.halvern.model.SavedDefinition;
import org.halvern.node.Deadline;
import org.halvern.node.auth.Principal;
import org.jspecify.annotations.Nullable;

/** A gateway's way to the definitions that the ledger keeps. Calls block. */
public final class SavedDefinitions implements DefinitionLibrary {
  private final Ledger ledger;
  private final AuditTrail audit;
  private final Supplier<Duration> timeout;

  SavedDefinitions(Ledger ledger, AuditTrail audit) {
    this(ledger, audit, () -> Ledger.TIMEOUT);
  }

  private SavedDefinitions(Ledger ledger, AuditTrail audit, Supplier<Duration> timeout) {
    this.ledger = ledger;
    this.audit = audit;
    this.timeout = timeout;
  }

  /** The same, with calls that all end by the deadline. */
  public DefinitionLibrary until(Deadline deadline) {
    return new SavedDefinitions(ledger, audit, () -> deadline.leftAtMost(Ledger.TIMEOUT));
  }

  /**
   * Returns the text's version, which is a new one unless the newest has this text. A repeat of a
   * request gets its first version.
   */
  public SavedDefinition.Id save(String name, String query, Principal author, RequestKey key) {
    String who = author.name();
    if (!UTF_8.newEncoder().canEncode(query)) {
      throw new Refusal(Refusal.Kind.BAD_INPUT, "the query has half of a surrogate pair");
    } else if (Utf8.encodedLength(query) > SavedDefinition.MAX_BYTES) {
      throw new Refusal(
          Refusal.Kind.TOO_LARGE,
          "a saved definition has at most 1 MiB; save its longest lists of codes by themselves");
    }
    AuditEntry entry = audit.entryFor(Act.onNetwork(who, Act.DEFINITION, name));
    Command.Builder command =
        Command.newBuilder()
            .addAudit(entry)
            .setSaveDefinition(
                Definition.newBuilder()
                    .setName(name)
                    .setQuery(query)
                    .setWho(who)
                    .setWhoName(author.shownName())
                    .setTimeMillis(entry.getTimeMillis()));
    Act whole = Act.onNetwork(who, Act.DEFINITION, name + " " + query);
    return idOf(call(key.putOn(command, whole)).getDefinition());
  }

  @Override
  public void find(List<SavedDefinition.Id> ids, Consumer<SavedDefinition> found) {
    // What is found never changes, so only a miss needs a leader that is known to be current.
    List<SavedDefinition.Id> missing = read(ids, found);
    if (!missing.isEmpty()) {
      catchUp();
      var _ = read(missing, found);
    }
  }

  /** Returns those that were not found. */
  private List<SavedDefinition.Id> read(
      List<SavedDefinition.Id> ids, Consumer<SavedDefinition> found) {
    Set<SavedDefinition.Id> missing = new LinkedHashSet<>(ids);
    List<SavedDefinition.Id> left = List.copyOf(missing);
    while (!left.isEmpty()) {
      DefinitionPage page = pageOf(left);
      for (Definition definition : page.getDefinitionsList()) {
        missing.remove(idOf(definition));
        found.accept(decode(definition));
      }
      int done =
          page.hasResumeAfter() ? left.indexOf(idOf(page.getResumeAfter())) + 1 : left.size();
      left = left.subList(done, left.size());
    }
    return List.copyOf(missing);
  }

  @Override
  public Optional<SavedDefinition.Id> newest(String name) {
    catchUp();
    return pageOf(List.of(new SavedDefinition.Id(name, 0))).getDefinitionsList().stream()
        .map(SavedDefinitions::idOf)
        .findFirst();
  }

  /**
   * Those that have all of the words, in order of name and from the newest version back. The first
   * page is read at once, and the others as they are reached.
   *
   * @param withTexts if not, each query is empty
   */
  public Iterable<SavedDefinition> list(List<String> words, boolean withTexts) {
    catchUp();
    Function<Definition, DefinitionPage> pageAfter =
        last ->
            call(Command.newBuilder()
                    .setListDefinitions(
                        ListDefinitions.newBuilder()
                            .setAfter(last)
                            .addAllWords(words)
                            .setWithTexts(withTexts)))
                .getDefinitionPage();
    DefinitionPage first = pageAfter.apply(Definition.getDefaultInstance());
    return () ->
        new AbstractIterator<>() {
          private DefinitionPage page = first;
          private int next;

          @Override
          protected @Nullable SavedDefinition computeNext() {
            while (next == page.getDefinitionsCount()) {
              if (!page.hasResumeAfter()) {
                return endOfData();
              }
              page = pageAfter.apply(page.getResumeAfter());
              next = 0;
            }
            return decode(page.getDefinitions(next++));
          }
        };
  }

  /** Later calls carry this entry's mark, and no node that lacks it answers them. */
  private void catchUp() {
    var _ = call(Command.newBuilder().setNote(Nothing.getDefaultInstance()));
  }

  private DefinitionPage pageOf(List<SavedDefinition.Id> ids) {
    DefinitionPage.Builder wanted = DefinitionPage.newBuilder();
    ids.forEach(id -> wanted.addDefinitionsBuilder().setName(id.name()).setVersion(id.version()));
    return call(Command.newBuilder().setFindDefinitions(wanted)).getDefinitionPage();
  }

  private Result call(Command.Builder command) {
    return ledger.call(command, timeout.get());
  }

  private static SavedDefinition.Id idOf(Definition definition) {
    return new SavedDefinition.Id(definition.getName(), definition.getVersion());
  }

  private static SavedDefinition decode(Definition definition) {
    return new SavedDefinition(
        idOf(definition),
        definition.getQuery(),
        definition.getWho(),
        definition.getWhoName(),
        Instant.ofEpochMilli(definition.getTimeMillis()));
  }
}
