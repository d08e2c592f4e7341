package io.ledgerwatch.wire;

import tools.jackson.databind.json.JsonMapper;

/** The JSON form of records that nodes send each other or keep for themselves. */
public final class Json {
  public static final JsonMapper MAPPER = JsonMapper.builder().findAndAddModules().build();

  private Json() {}
}
