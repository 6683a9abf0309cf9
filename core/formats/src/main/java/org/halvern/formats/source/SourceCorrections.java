package org.halvern.formats.source;

import java.util.List;

/**
 * What a site tells a command of its corrections by id, before a data set is read.
 *
 * @param names those under which the source's events may have been stored, its own first
 * @param ids {@link CorrectedIds#toBytes}
 */
@SuppressWarnings("ArrayRecordComponent") // Only a message, which JSON spells in base64.
public record SourceCorrections(List<String> names, byte[] ids) {
  public static final SourceCorrections NONE = new SourceCorrections(List.of(), new byte[0]);
}
