package org.halvern.formats.source;

import com.google.common.collect.ImmutableSortedMap;
import java.util.Map;
import java.util.Optional;
import org.halvern.formats.dataset.Tags;
import org.halvern.model.Event;

/**
 * What one Patient resource says of a merge. Either record may have the link, and a delta may have
 * only one of them. It is stored as a memo that goes with its holder, as a contained resource does.
 *
 * @param holder the id of the Patient that says it
 * @param merged the id of the record that is merged into another
 * @param isLink false if it says only that the merged record has a resource of its own
 * @param survivor empty unless that resource's events depend on what the survivor's says
 */
public record MergeLink(String holder, String merged, boolean isLink, String survivor) {
  private static final String TAG = "merged";
  private static final String SURVIVOR_TAG = "survivor";
  private static final String LINK = "link";

  /**
   * @param version the holder's
   */
  public Event asMemo(ResourceVersion version) {
    String meaning = isLink ? LINK : Memos.PRESENT;
    Event memo = Memos.of("Patient", String.join(" ", meaning, holder, merged), version, meaning);
    var tags =
        ImmutableSortedMap.<String, String>naturalOrder()
            .putAll(memo.details().tags())
            .put(Tags.CONTAINER, holder)
            .put(TAG, merged);
    if (!survivor.isEmpty()) {
      tags.put(SURVIVOR_TAG, survivor);
    }
    return memo.with(memo.details().withTags(tags.buildOrThrow()));
  }

  /** Empty for any other row. */
  public static Optional<MergeLink> in(Event row) {
    Map<String, String> tags = row.details().tags();
    return Optional.ofNullable(tags.get(TAG))
        .filter(_ -> Memos.isMemo(row))
        .map(
            merged ->
                new MergeLink(
                    tags.getOrDefault(Tags.CONTAINER, ""),
                    merged,
                    Memos.meaningOf(row).equals(LINK),
                    tags.getOrDefault(SURVIVOR_TAG, "")));
  }
}
