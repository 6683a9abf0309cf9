"""Run by GatheredFeedTest, which starts site a for the classes that need it, and kills its leader."""

import asyncio
import datetime
import json
import linecache
import os
import pickle
import socket
import sys
import time
import unittest
from contextlib import contextmanager, suppress
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from threading import Event, Thread
from unittest import mock

import numpy as np
import pandas as pd

import halvern
from halvern.gathering import MOST_HELD_BYTES, REQUEST_BYTES, Gathering

NEVER = 86_400
DOWN = halvern.HalvernError({"error": "it is down", "code": "unavailable"})


def writer(site="a", **options):
    return halvern.GatheringWriter(site, os.environ["HALVERN_REPLICAS"].split(), **options)


def event(name, **fields):
    return {"id": name, "patient": "p", "code": "python", "time": "2024-01-01"} | fields


def refuse(_):
    raise DOWN


@contextmanager
def interrupted_after(lines):
    """As Ctrl-C would, once `add` has run so many of its own lines."""
    left = [lines]

    def trace(frame, what, _):
        if frame.f_code is not Gathering.add.__code__:
            return None
        # Python takes no signal between the end of a `with` block and its lock's release.
        if what == "line" and not linecache.getline(frame.f_code.co_filename, frame.f_lineno).strip().startswith(
            "with"
        ):
            left[0] -= 1
            if left[0] == 0:
                raise KeyboardInterrupt
        return trace

    sys.settrace(trace)
    try:
        with suppress(KeyboardInterrupt):
            yield
    finally:
        sys.settrace(None)


class Rules(unittest.TestCase):
    def test_events_share_a_request_and_no_receipt_comes_before_its_acknowledgment(self):
        requests, sent, acknowledged = [], Event(), Event()

        def write(events):
            requests.append(events)
            sent.set()
            acknowledged.wait()
            return 7

        gathering = Gathering(write, NEVER)
        receipts = [gathering.add([event(name)], 1) for name in "ab"]
        closing = Thread(target=lambda: gathering.flush(closes=True), daemon=True)
        closing.start()
        sent.wait()
        self.assertFalse(any(receipt.done() or receipt.cancel() for receipt in receipts))
        acknowledged.set()
        closing.join()
        self.assertEqual([receipt.result(0) for receipt in receipts], [7, 7])
        self.assertEqual(requests, [[event("a"), event("b")]])
        self.assertRaisesRegex(ValueError, "closed", gathering.add, [event("c")], 1)

    def test_a_full_writer_sends_at_once_and_adds_only_when_there_is_room(self):
        gathering = Gathering(len, NEVER)
        receipts = []
        for _ in range(100):
            receipts.append(gathering.add([event("a")], REQUEST_BYTES))
            self.assertLessEqual(sum(not receipt.done() for receipt in receipts), MOST_HELD_BYTES // REQUEST_BYTES)
        self.assertEqual({receipt.result(60) for receipt in receipts}, {1})

    def test_failures_that_nobody_asks_for_are_raised_before_they_fill_the_memory(self):
        gathering = Gathering(refuse, NEVER)
        gathering.add([event("a")], MOST_HELD_BYTES)
        with self.assertRaises(halvern.UnsavedEvents) as raised:
            gathering.add([event("b")], 1)
        self.assertEqual(raised.exception.failures, [([event("a")], DOWN)])
        gathering.flush(closes=True)

    def test_a_callback_that_exits_stops_nothing(self):
        gathering = Gathering(len, NEVER)
        gathering.add([event("a")], 1).add_done_callback(sys.exit)
        after = gathering.add([event("b")], 1)
        gathering.flush(closes=True)
        self.assertEqual(after.result(0), 2)

    def test_a_callback_that_is_cancelled_stops_nothing(self):
        gathering = Gathering(len, NEVER)
        gathering.add([event("a")], 1).add_done_callback(mock.Mock(side_effect=asyncio.CancelledError))
        after = gathering.add([event("b")], 1)
        Thread(target=lambda: gathering.flush(closes=True), daemon=True).start()
        self.assertEqual(after.result(20), 2)

    def test_flush_waits_wherever_an_add_was_interrupted(self):
        for lines in range(1, 30):
            gathering = Gathering(len, NEVER)
            with interrupted_after(lines):
                gathering.add([event("a")], 1)
            for name in "bc":
                receipt = gathering.add([event(name)], 1)
                gathering.flush(closes=False)
                self.assertTrue(receipt.done(), lines)

    def test_a_forked_writer_refuses_what_it_could_not_send(self):
        gathering = Gathering(len, NEVER)
        with mock.patch("os.getpid", return_value=0):
            self.assertRaisesRegex(RuntimeError, "fork", gathering.add, [event("a")], 1)
            self.assertRaisesRegex(RuntimeError, "fork", gathering.flush, closes=False)

    def test_failures_can_pass_between_processes(self):
        sent = halvern.UnsavedEvents([halvern.Failure([event("a")], DOWN)])
        came = pickle.loads(pickle.dumps(sent))
        self.assertEqual((str(came), came.failures[0].events), (str(sent), [event("a")]))
        self.assertNotIn("2024", repr(came))

    def test_a_frames_values_are_sent_as_its_file_would_have_them(self):
        url, requests = self.replica()
        with halvern.GatheringWriter("a", url, "token") as feed:
            feed.add(event("a", value=np.float32(5.7), tags={"revoked": pd.NaT, "dose": np.nan, "kept": "yes"}))
        self.assertEqual(requests[0][1]["events"], [event("a", value=5.7, tags={"kept": "yes"})])

    def test_all_tries_of_a_request_have_one_key(self):
        url, requests = self.replica(refusals=2)
        with halvern.GatheringWriter("a", url, "token") as feed:
            feed.add(event("a"))
            feed.flush()
            feed.add(event("a"))
        keys = [headers["Idempotency-Key"] for headers, _ in requests]
        self.assertEqual([key == keys[0] for key in keys], [True, True, True, False])

    def test_a_hospitals_token_goes_only_to_its_own_site(self):
        url, requests = self.replica()
        self.enterContext(mock.patch.dict(os.environ, HALVERN_HOSPITAL_TOKEN="north:secret"))
        for site in ("north", "no"):
            with halvern.GatheringWriter(site, url, "token") as feed:
                feed.add(event("a"))
        shown = {headers["Halvern-Site"]: headers["Halvern-Hospital-Token"] for headers, _ in requests}
        self.assertEqual(shown, {"north": "north:secret", "no": None})

    def test_an_upload_that_goes_on_is_not_given_up(self):
        """The whole upload takes longer than the writer waits for any one step."""
        sendall = socket.socket.sendall

        def slowly(link, data):
            seconds = len(data) / 1_000_000
            if seconds > (link.gettimeout() or NEVER):
                raise TimeoutError
            time.sleep(seconds)
            sendall(link, data)

        url, requests = self.replica()
        self.enterContext(mock.patch.object(socket.socket, "sendall", slowly))
        self.enterContext(mock.patch("halvern.writer._WRITE_SECONDS", 1.5))
        self.enterContext(mock.patch("halvern.failover._SLACK_SECONDS", 0))
        self.enterContext(mock.patch("halvern.failover._SECONDS_PER_MEBIBYTE", 0.2, create=True))
        large = event("a", note="x" * 3_000_000)
        with halvern.GatheringWriter("a", url, "token", retry_time=0) as feed:
            feed.add(large)
        self.assertEqual([body for _, body in requests], [{"events": [large]}])

    def replica(self, refusals=0):
        """Gives its address, and a list of the headers and bodies that it gets."""
        requests = []

        class Replica(BaseHTTPRequestHandler):
            def do_POST(self):
                requests.append((self.headers, json.loads(self.rfile.read(int(self.headers["Content-Length"])))))
                is_saved = len(requests) > refusals
                self.send_response(200 if is_saved else 503)
                self.end_headers()
                self.wfile.write(json.dumps({"version": 1} if is_saved else DOWN.body).encode())

        replica = self.enterContext(ThreadingHTTPServer(("127.0.0.1", 0), Replica))
        Thread(target=replica.serve_forever, daemon=True).start()
        self.addCleanup(replica.shutdown)
        return f"http://127.0.0.1:{replica.server_port}", requests


class Refusals(unittest.TestCase):
    def test_only_the_events_at_fault_fail(self):
        with self.assertRaises(halvern.UnsavedEvents) as raised, writer(delay=NEVER) as feed:
            first = feed.add(event("py-1", time=datetime.date(2024, 1, 2), value=np.int64(1), unit=pd.NA))
            feed.add(event("py-2"), event("py-3", time="soon"))
            feed.add(event("py-1", value=5))
            feed.add(event("py-4", revison=2))
            changed_later = event("py-5", time=pd.Timestamp("2024-01-03T10:00Z"), value=np.nan)
            last = feed.add(changed_later)
            changed_later["id"] = "py-6"
            self.assertRaises(TypeError, feed.add, event("py-7", value={1}))
        self.assertEqual(
            [([each["id"] for each in events], reason.code) for events, reason in raised.exception.failures],
            [(["py-2", "py-3"], "bad_input"), (["py-1"], "conflict"), (["py-4"], "bad_input")],
        )
        self.assertLessEqual(first.result(0), last.result(0))

    def test_another_sites_replicas_save_nothing(self):
        with self.assertRaises(halvern.UnsavedEvents) as raised, writer("b", retry_time=0) as feed:
            feed.add(event("py-8"))
        self.assertEqual(raised.exception.failures[0].reason.code, "wrong_site")


class LeaderDies(unittest.TestCase):
    def test_every_revision_is_acknowledged(self):
        """It writes until its input ends, and once more. Then it says which revision was the last."""
        killing = Thread(target=sys.stdin.read, daemon=True)
        killing.start()
        receipts, revision, is_last = [], 0, False
        with writer(delay=0.01) as feed:
            while not is_last:
                revision, is_last = revision + 1, revision > 0 and not killing.is_alive()
                receipts += [feed.add(event(f"py-live-{n}", revision=revision, value=revision)) for n in range(20)]
                receipts.append(feed.add(event(f"py-once-{revision}")))
                receipts[max(0, len(receipts) - 50)].result()
                if revision == 1:
                    print("writing", flush=True)
        versions = [receipt.result(0) for receipt in receipts]
        self.assertEqual(versions, sorted(versions))
        print(revision, flush=True)


if __name__ == "__main__":
    unittest.main()
