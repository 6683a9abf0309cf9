package org.halvern.gateway.flow;

class X {
  static boolean b(String s) {
    return Boolean.getBoolean(s);
  }

  static double d(String s, double o) {
    return Double.parseDouble(System.getProperty(s, "" + o));
  }

  static final boolean cap = b("cap"),
      pl = b("pl"),
      arr = b("arr"),
      free = b("free"),
      trace = b("trace");
  static final double doubt = d("doubt", 1),
      margin = d("margin", 1),
      factor = d("factor", 2),
      rev = d("rev", 2),
      pw = d("pw", 1),
      a = d("a", 0),
      b = d("b", 0),
      c = d("c", 0);
}
