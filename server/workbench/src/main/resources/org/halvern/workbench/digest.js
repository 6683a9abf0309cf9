/**
 * Tells two texts apart. It is FNV-1a, since plain HTTP has no `crypto.subtle`.
 * @param {string} text
 */
export function digest(text) {
  const bytes = new TextEncoder().encode(text);
  const hash = bytes.reduce((sum, byte) => Math.imul(sum ^ byte, 0x01000193), 0x811c9dc5);
  return (hash >>> 0).toString(16).padStart(8, "0");
}
