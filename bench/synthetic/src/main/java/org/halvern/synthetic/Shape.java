package org.halvern.synthetic;

import com.fasterxml.jackson.databind.JsonNode;
import org.jspecify.annotations.Nullable;

/**
 * A family of queries.
 *
 * @param weight its share of the whole workload
 * @param template query text with blanks, which {@link Blanks} fills; of a definition, its name
 * @param definition of ATLAS, which is asked as it stands
 */
public record Shape(
    String name,
    QueryClass queryClass,
    double weight,
    String template,
    @Nullable JsonNode definition) {
  public Shape(String name, QueryClass queryClass, double weight, String template) {
    this(name, queryClass, weight, template, null);
  }
}
