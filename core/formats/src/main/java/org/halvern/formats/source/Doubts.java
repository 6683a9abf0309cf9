package org.halvern.formats.source;

import java.util.List;

/**
 * What a site has found when it set its held load against some {@link LeftRow}s.
 *
 * @param stops name the load's events that may be those rows, changed
 * @param repeated the ids of those rows of other sites that the load surely has
 */
public record Doubts(List<String> stops, List<String> repeated) {}
