# When a client leaves a silent node

A paused or cut-off node accepts no more bytes and sends none, and closes nothing. A client must move to another replica or gateway, or one frozen process
becomes the slowest 1% of all requests. But a healthy node is silent too while it works: for up to 9 s on a heavy query, and for minutes on a load.

Three options were weighed; only the last was built.

| Option | Trouble |
| --- | --- |
| A timeout for each attempt | No value suits both a frozen gateway and a heavy query, let alone a load. |
| Send a second copy after a delay | It doubles exactly the requests that cost most, and does so under overload. |
| Watch the node's `/health` while waiting | It costs a small request every 300 ms of waiting. |

A request is abandoned when its node has ignored a health check for 600 ms (15 s for a load, which has more to lose) **and** another node answers one in that time.
The second condition keeps overload from turning into a storm of retries: where all nodes are slow, the client stays. A node that was left is passed over for 10 s.

It does not help with a node that answers health checks but cannot reach its peers. That node has to refuse by itself, and a refusal is retried elsewhere.

`HalvernClientTest` holds both sides: a frozen node gets one request of six, and a node that takes 2 s while answering health checks gets no duplicate.
