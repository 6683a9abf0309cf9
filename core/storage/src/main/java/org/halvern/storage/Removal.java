package org.halvern.storage;

import java.util.List;

/**
 * What a bulk load removes. A removal kills rows and leaves nothing in their place, so their ids
 * are free again.
 *
 * @param listedOf the source whose rows go if {@link BulkWriter#remove} listed their ids
 * @param whole the sources whose rows all go
 * @param listsBare whether listed rows go too if they have revision 1, no source and no details
 */
@Decided
public record Removal(String listedOf, List<SourceRows> whole, boolean listsBare) {
  public static final Removal NONE = new Removal("", List.of());

  public Removal(String listedOf, List<SourceRows> whole) {
    this(listedOf, whole, false);
  }
}
