# The Python writer gave up a steady upload after 20 s

**Found by** a model testing the clients and connectors of 0.6.0.

**How it showed.** One `add` of 60,000 events over a link of 2 Mbit/s always ended in `UnsavedEvents`. A plain POST over that link got 200 after 41 s.

**Cause.** The socket's time-out was 20 s, and for `sendall` it bounds the whole body.

**Fix.** A body goes in pieces of 16 KiB, so the time-out bounds a stall, and each piece counts as a sign of life. The wait for the reply grows by 5 s for each MiB, as in the Java client, since the body's end may still lie in buffers.

**Cost.** A replica that answers its checks and never finishes a large write is left that much later.

**Left.** A request of 1 MiB that fits into the socket's buffer still needs about 0.35 Mbit/s.

**Test.** `Rules.test_an_upload_that_goes_on_is_not_given_up` in `test_writer.py`.
