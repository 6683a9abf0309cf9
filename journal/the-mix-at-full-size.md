# The mix of forms at full size

## The question

On one machine the mix's p99 is a quarter of release 0.3.0's, and the page's request costs a sixth in one process. But one machine has no links, no round trips and a thirtieth of the data, and at full size 0.3.0's tail was bytes and queues behind giants. So: **at 9 billion events, which shapes and forms now set the p99, and is it their cores, their bytes or their waiting?** And why does a burst refuse queries while most cores are idle, which no simulation reproduces? Both need the real layout of 248 cores, since the data must fit their memory.

A second run asks: **what do the changes that the first run led to gain there, on the kept-back shapes too?** The new rules of flow control have run only in simulation, which the first run showed to lack slow machines.
