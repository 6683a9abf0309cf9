package org.halvern.site.write;

import java.util.OptionalLong;

/**
 * Which load or unload a request is a copy of.
 *
 * @param source empty if the request names none
 * @param generation that which the client has seen, if it says
 * @param id the same in every copy; 0 if the client gave none
 */
public record ChangeRequest(String source, OptionalLong generation, long id) {}
