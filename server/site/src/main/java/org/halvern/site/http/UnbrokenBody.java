package org.halvern.site.http;

import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import org.halvern.model.Refusal;

/**
 * An upload whose broken connection is a reason to send it again. A reader would take that for a
 * file that ends too soon, and the site would then refuse the retry too.
 */
final class UnbrokenBody extends FilterInputStream {
  UnbrokenBody(InputStream arriving) {
    super(arriving);
  }

  @Override
  public int read() {
    try {
      return in.read();
    } catch (IOException _) {
      throw broken();
    }
  }

  @Override
  public int read(byte[] target, int offset, int length) {
    try {
      return in.read(target, offset, length);
    } catch (IOException _) {
      throw broken();
    }
  }

  private static Refusal broken() {
    return new Refusal(
        Refusal.Kind.UNAVAILABLE, "the upload broke off; send the same request again");
  }
}
