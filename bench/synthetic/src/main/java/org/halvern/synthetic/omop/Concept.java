package org.halvern.synthetic.omop;

/**
 * A row of OMOP's {@code concept} table.
 *
 * @param standard S, C for a class, or empty
 * @param invalid why it was withdrawn, or empty
 */
record Concept(
    int id,
    String name,
    String domain,
    String vocabulary,
    String conceptClass,
    String standard,
    String code,
    String invalid) {

  boolean isStandard() {
    return standard.equals("S");
  }

  Concept withCode(String newCode) {
    return new Concept(id, name, domain, vocabulary, conceptClass, standard, newCode, invalid);
  }

  Object[] cells() {
    return new Object[] {
      id, name, domain, vocabulary, conceptClass, standard, code, "19700101", "20991231", invalid
    };
  }
}
