# Why everyday queries wait behind wide ones

## The question

At full size the everyday p99 is twice its limit, and doubles again at 40,000 queries an hour. **Which shared thing do the slowest everyday queries wait for: cores, a connection, the window of replies, or a collector?** And is the tail under a fault the fault itself, or the cold node that returns?

One machine cannot say. We gave one a site machine's share of the data, 600,000 patients on 6 cores. Only 1 of 245 queries was heavy there, no reply was large enough to be offered, and there was no round trip. Those depend on the whole network's bytes, which need the memory of the full layout.
