# Replies that nobody wanted filled a replica, and left it after a pause

- **Found by** a model testing 0.6.0.
- **How it showed.** Behind a narrow link, a replica ran out of heap in 35 s. The link stayed full long after the queries had ended, and after the hospital had paused.
- **Cause.** A call and its charge ended when its reply was queued, so nothing could find the reply again.
- **Fix.** [Both last until the reply is written](../what-leaves-a-hospital.md), and a pause resets the gateways' connections. The last piece of a part between gateways keeps its charge too.
- **Cost.** Queued replies take a replica's budget, so further large ones are refused for now as short of memory.
- **Test.** `UnwantedRepliesTest`.
