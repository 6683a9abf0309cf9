package org.halvern.gateway;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.cfg.EnumFeature;
import com.fasterxml.jackson.databind.json.JsonMapper;
import java.io.IOException;
import java.util.List;
import org.halvern.language.Outline;
import org.halvern.language.ParsedQuery;
import org.jspecify.annotations.Nullable;

/** The body that {@code POST /v1/readings} gives: what a query means, without running it. */
final class ReadingWriter {
  private static final ObjectMapper MAPPER =
      JsonMapper.builder()
          .addMixIn(Outline.class, Tagged.class)
          .enable(EnumFeature.WRITE_ENUMS_TO_LOWERCASE)
          .build();

  @JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME, property = "kind")
  private interface Tagged {}

  /**
   * @param query the text that an ATLAS definition became
   */
  record Body(
      String reading,
      Outline outline,
      List<String> tagValues,
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable String query) {}

  private ReadingWriter() {}

  static byte[] json(ParsedQuery query, boolean withText) throws IOException {
    return MAPPER.writeValueAsBytes(
        new Body(
            query.reading(), query.outline(), query.tagValues(), withText ? query.text() : null));
  }
}
