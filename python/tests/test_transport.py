"""The client's connections. Runs against the cluster in TINE_URL."""

import gc
import os
import socket
import time
import unittest
import warnings

import tine
from tine._transport import _Node


class Connections(unittest.TestCase):
    def test_a_dropped_client_closes_its_own(self) -> None:
        gc.collect()
        with warnings.catch_warnings(record=True) as caught:
            warnings.simplefilter("always", ResourceWarning)
            tine.Client().list()
            gc.collect()
        self.assertEqual([str(warning.message) for warning in caught], [])

    def test_a_node_that_failed_is_passed_over_until_it_passes_a_check(self) -> None:
        with socket.socket() as bound:  # and not listening
            bound.bind(("127.0.0.1", 0))
            gone = _Node(f"http://127.0.0.1:{bound.getsockname()[1]}", None)
            gone.shunned_until = time.monotonic()
            self.assertTrue(gone.shunned())
            gone.readmit()
            self.assertTrue(gone.shunned())
        back = _Node(os.environ["TINE_URL"].split(",")[0], None)
        back.shunned_until = time.monotonic()
        while back.shunned():
            time.sleep(0.01)
