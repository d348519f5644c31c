"""The client's connections. Runs against the cluster in TINE_URL."""

import gc
import unittest
import warnings

import tine


class Connections(unittest.TestCase):
    def test_a_dropped_client_closes_its_own(self) -> None:
        gc.collect()
        with warnings.catch_warnings(record=True) as caught:
            warnings.simplefilter("always", ResourceWarning)
            tine.Client().list()
            gc.collect()
        self.assertEqual([str(warning.message) for warning in caught], [])
