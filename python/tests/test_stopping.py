"""What has been cancelled or has timed out is over, and what is in use is kept. Runs against the cluster in TINE_URL."""

import asyncio
import contextlib
import pathlib
import subprocess
import unittest
import uuid

import tine


def running(word: str) -> list[str]:
    found = []
    for command in pathlib.Path("/proc").glob("[0-9]*"):
        with contextlib.suppress(OSError):
            if word.encode() in (command / "cmdline").read_bytes():
                found.append(command.name)
    return found


class Sandboxes(unittest.TestCase):
    def test_nothing_outlives_a_run(self) -> None:
        word = uuid.uuid4().hex
        with tine.Client().fork() as (branch,), branch.sandbox() as sandbox:
            for i in range(20):
                self.assertRaises(subprocess.TimeoutExpired, sandbox.run, ["sh", "-c", "sleep 60; :", word], timeout=i / 1000)
                self.assertEqual(running(word), [])
            sandbox.run(["sh", "-c", "for _ in $(seq 50); do (sleep 60; :) & done", word], check=True)
            self.assertEqual(running(word), [])

    def test_nothing_outlives_a_cancellation(self) -> None:
        word = uuid.uuid4().hex

        async def cancel() -> None:
            async with tine.AsyncClient().fork() as (branch,), branch.sandbox() as sandbox:
                for i in range(20):
                    with self.assertRaises(TimeoutError):
                        await asyncio.wait_for(sandbox.run(["sh", "-c", "sleep 60; :", word]), i / 1000)
                    self.assertEqual(running(word), [])

        asyncio.run(cancel())


class UnderAMaxTTL(unittest.TestCase):
    def test_a_queue_lands(self) -> None:
        admin = tine.Client()
        with admin.fork() as (target,):
            client = tine.Client(token=admin.create_token(["fork", "merge", "discard", "log"], under=target.name, max_ttl=600).secret)
            (winner,) = client.fork(target.name)
            winner.files.write("answer", "42")
            self.assertTrue(tine.Queue(client, target.name).land(winner, lambda _: True).landed)
            self.assertRaises(tine.OverLimit, winner.renew, 601)


class AnotherTakesTheName(unittest.TestCase):
    def test_no_call_reaches_it(self) -> None:
        client = tine.Client()
        with client.fork(name=f"job-{uuid.uuid4().hex}") as (late,):
            start = late.snapshot(ttl=600)
        with client.fork(name=late.name) as (retry,):
            retry.files.write("result", "done")
            for call in late.merge, late.rebase, late.diff, late.fork, late.accept_loss, lambda: late.renew(1), lambda: late.reset(start):
                self.assertRaises(tine.NotFound, call)
            self.assertNotEqual(late.run(["rm", "result"], capture_output=True).returncode, 0)
            late.discard()
            self.assertEqual(retry.files.read("result"), b"done")
