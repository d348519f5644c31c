"""A change is sent again only while a node would remember it."""

import http.server
import threading
import time
import unittest
from unittest import mock

import tine


class Repeats(unittest.TestCase):
    def write(self, passing):
        """Loses the first reply, as some seconds pass. Leaves the bodies that arrived in self.bodies."""
        self.bodies = bodies = []

        class Door(http.server.BaseHTTPRequestHandler):
            def do_PUT(self):
                bodies.append(self.rfile.read(int(self.headers["Content-Length"])))
                if len(bodies) > 1:
                    self.send_response_only(204)
                    self.end_headers()

        server = http.server.HTTPServer(("127.0.0.1", 0), Door)
        threading.Thread(target=server.serve_forever).start()
        self.addCleanup(server.server_close)
        self.addCleanup(server.shutdown)
        now = time.time
        with mock.patch("time.time", lambda: now() + (passing if bodies else 0)):
            tine.Files([f"http://127.0.0.1:{server.server_port}"], "user", "secret").write("f", "text")

    def test_in_time(self):
        self.write(60)
        self.assertEqual(self.bodies, [b"text", b"text"])

    def test_too_late(self):
        with self.assertRaisesRegex(tine.Unavailable, "may have been made"):
            self.write(300)
        self.assertEqual(self.bodies, [b"text"])
