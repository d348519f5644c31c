"""For the judge's own tests, which need no cluster. Each gives it a short record that is right, and the same with one bug."""
import unittest

import check
from faults import Event

QUIET_RUN = [{'k': 'plan', 'work': [], 'doors': {'door1': 'node1'}}, {'k': 'left', 'got': {}}, {'k': 'finished'}]


class Verdicts(unittest.TestCase):
    def expect(self, events: list[Event], *broken: str) -> None:
        bad, _, _ = check.judge([{'s': 0, 'e': 0, 'line': str(line)} | e for line, e in enumerate(events + QUIET_RUN)])
        self.assertEqual([promise for promise, _ in bad], list(broken), bad)
