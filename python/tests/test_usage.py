"""Runs against the cluster in TINE_URL."""

import unittest

import psycopg2
from test_client import sql, unique

import tine


class UsageTest(unittest.IsolatedAsyncioTestCase):
    def test_a_spoiled_episode_is_dropped(self) -> None:
        labels = {"run": unique()}
        with tine.Client() as client, client.fork(count=2, labels=labels) as (fair, spoiled):
            fair.files.write("notes", "four")
            fair.files.read("notes")
            with self.assertRaises(psycopg2.NotSupportedError) as caught:
                sql(spoiled, "SELECT lo_creat(-1)")
            usage = fair.usage()
            self.assertEqual((usage.clean, usage.files.bytes_out, usage.owner, usage.branch.name), (True, 4, "admin", fair.name))
            self.assertGreaterEqual(usage.last_used, usage.branch.created)
            (usage,) = client.top("refusals", labels=labels).branches
            (refusal,) = usage.refusals
            self.assertEqual((usage.branch.name, usage.clean, refusal.kind, refusal.count), (spoiled.name, False, "unsupported", 1))
            self.assertIn(refusal.code, str(caught.exception))

    async def test_with_asyncio(self) -> None:
        labels = {"run": unique()}
        async with tine.AsyncClient() as client, client.fork(count=2, labels=labels) as (idle, slow):
            sql(slow, "SELECT pg_sleep(0.1)")
            self.assertGreater((await slow.usage()).sql.seconds, 0.1)
            self.assertIsNone((await client.usage(idle.name)).last_used)
            top = await client.top("sql", labels=labels)
            self.assertEqual(([each.branch.name for each in top.branches], top.gaps), ([slow.name], ()))
