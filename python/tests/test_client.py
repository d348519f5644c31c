"""Runs against the cluster in TINE_URL. test/python starts one, and installs the package from its wheel."""

import asyncio
import contextlib
import http.server
import multiprocessing
import os
import socket
import subprocess
import tempfile
import threading
import time
import unittest
import unittest.mock
import urllib.request
import uuid
from concurrent.futures import ThreadPoolExecutor
from datetime import timedelta

import boto3
import psycopg2

import tine


def sql(branch, statement):
    with contextlib.closing(psycopg2.connect(branch.access.direct.database_url)) as connection, connection, connection.cursor() as cursor:
        cursor.execute(statement)
        return cursor.fetchall() if cursor.description else None


def unique():
    return "t" + uuid.uuid4().hex


class LosesReplies(http.server.BaseHTTPRequestHandler):
    """Passes each call to the cluster, and hangs up instead of giving the first reply."""

    def do_GET(self) -> None:
        """Passes the health check that a slow call brings, or the client would give up on a second reply too."""
        self.send_response(200)
        self.end_headers()

    def do_POST(self):
        body = self.rfile.read(int(self.headers["Content-Length"]))
        node = os.environ["TINE_URL"].split(",")[0]
        direct = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        with direct.open(urllib.request.Request(node + self.path, body, dict(self.headers))) as reply:
            answer = reply.read()
        self.server.calls += 1
        if self.server.calls > 1:
            self.send_response(200)
            self.end_headers()
            self.wfile.write(answer)

    def log_message(self, *_):
        pass


class ClientTest(unittest.TestCase):
    def setUp(self):
        self.client = self.enterContext(tine.Client())
        self.main = self.client.branch("main")

    def test_a_group_is_isolated_and_discarded(self):
        table, labels = unique(), {"run": unique()}
        sql(self.main, f"CREATE TABLE {table} (n int PRIMARY KEY)")
        with self.client.fork(count=3, ttl=timedelta(minutes=5), labels=labels) as group:
            for n, branch in enumerate(group):
                sql(branch, f"INSERT INTO {table} VALUES ({n})")
            self.assertEqual([sql(branch, f"SELECT n FROM {table}") for branch in group], [[(0,)], [(1,)], [(2,)]])
            self.assertEqual(self.client.list(labels), [branch.info for branch in group])
            group.renew(None)
            self.assertEqual({info.expires for info in self.client.list(labels)}, {None})
        self.assertEqual(self.client.list(labels), [])
        self.assertEqual(sql(self.main, f"SELECT n FROM {table}"), [])

    def test_a_queue_checks_winners_together(self):
        table = unique()
        sql(self.main, f"CREATE TABLE {table} (n int PRIMARY KEY)")
        with self.client.fork() as (target,), target.fork(count=5) as group, ThreadPoolExecutor(5) as threads:
            for branch, n in zip(group, [-1, 60, 70, 1, 1], strict=True):
                sql(branch, f"INSERT INTO {table} VALUES ({n})")

            def check(trial):
                return sql(trial, f"SELECT min(n) > 0 AND sum(n) < 100 FROM {table}")[0][0]

            queue = tine.Queue(self.client, target.name)
            landings = [*threads.map(lambda winner: queue.land(winner, check), group)]
            self.assertEqual([sum(x.landed for x in part) for part in (landings[:1], landings[1:3], landings[3:])], [0, 1, 1])
            self.assertEqual([len(x.conflicts) for x in landings if not x.landed], [0, 0, 1])
            self.assertIn(sql(target, f"SELECT sum(n) FROM {table}"), ([(61,)], [(71,)]))
        self.assertEqual(self.client.list({"queue": target.name}), [])

    def test_a_scoped_token_forks_and_cannot_merge(self):
        token = self.client.create_token(["fork", "discard"])
        with tine.Client(token=token.secret) as trainer:
            with trainer.fork() as (branch,):
                self.assertRaises(tine.Denied, branch.merge)
            self.assertIn(token.name, [listed.name for listed in self.client.tokens()])
            self.client.revoke_token(token.name)
            self.assertRaises(tine.Denied, trainer.fork)

    def test_a_token_stops_at_its_limits(self):
        (root,) = self.client.fork(max_bytes=10**6)
        token = self.client.create_token(["fork"], under=root.name, max_branches=2, max_ttl=timedelta(hours=1), max_bytes=10**5)
        self.assertRaises(ValueError, self.client.create_token, ["fork"], max_branches=0)
        with tine.Client(token=token.secret) as agent:
            first, _ = agent.fork(root.name, count=2)
            self.assertEqual(first.info.max_bytes, 50_000)
            self.assertRaisesRegex(tine.OverLimit, "max-bytes", first.files.write, unique(), bytes(60_000))
            self.assertRaisesRegex(tine.OverLimit, "max-branches", first.snapshot)
        (kept,) = self.client.fork(first.name)
        root.discard(descendants=True)
        self.assertRaises(tine.NotFound, self.client.branch, kept.name)

    def test_a_limited_branch_shows_only_its_part(self):
        with self.client.fork() as (branch,):
            branch.files.write("task/code", "x")
            branch.files.write("graders/answer", "42")
            part = self.client.branch(branch.name, path="task", prefix="task/", read_only=True)
            self.assertEqual([entry.name for entry in part.files.list()], ["code"])
            self.assertRaisesRegex(OSError, "read-only", part.files.write, "code", "y")
            with part.fork() as (fork,), part.snapshot() as snapshot:
                self.assertEqual([entry.name for each in (fork, snapshot) for entry in each.files.list()], ["code", "code"])
            with part.mount() as tree:
                self.assertEqual(os.listdir(tree), ["code"])
            self.assertEqual(part.run(["printenv", "TINE_SECRET"], stdout=subprocess.PIPE, text=True).stdout.strip(), part.access.secret)
            s3 = boto3.client("s3", **part.access.direct.s3_options)
            self.assertRaisesRegex(s3.exceptions.ClientError, "--prefix", s3.get_object, Bucket=part.access.bucket, Key="graders/answer")
            writer = boto3.client("s3", **self.client.branch(branch.name, prefix="task/").access.direct.s3_options)
            form = writer.generate_presigned_post(part.access.bucket, "graders/answer")
            fields = [word for name, value in form["fields"].items() for word in ("--form-string", f"{name}={value}")]
            posted = subprocess.check_output(["curl", "-sS", "--noproxy", "*", *fields, "-F", "file=@/dev/null", form["url"]], timeout=120)
            self.assertIn(b"--prefix", posted)
            self.assertEqual(sql(part, "SELECT 1"), [(1,)])
            with tine.Client(token=self.client.create_token(["fork"], under=branch.name, path="task").secret) as agent:
                self.assertEqual(agent.fork(branch.name)[0].files.read("code"), b"x")

    def test_mount_run_and_objects(self):
        name = unique()
        with self.client.fork() as (branch,):
            with branch.mount() as tree:
                (tree / name).write_text("from the mount")
            self.assertFalse(tree.exists())
            ran = branch.run(["sh", "-c", f'cat {name}; echo ", token [$TINE_TOKEN]"; exit 7'], stdout=subprocess.PIPE, text=True)
            self.assertEqual((ran.returncode, ran.stdout), (7, "from the mount, token []\n"))
            boto3.client("s3", **branch.access.direct.s3_options).put_object(Bucket=branch.access.bucket, Key=name, Body=b"abc")
            changes = [(c.store, c.op, c.key, c.after["size"]) for c in branch.diff().changes]
            self.assertEqual(changes, [("files", "added", name, 14), ("objects", "added", name, 3)])

    def test_a_local_mount_owns_its_branch(self):
        with self.client.fork() as (branch,):
            with branch.mount(local=True) as tree, branch.fork() as (child,):
                child.run(["touch", "theirs"], local=True, check=True)
                (tree / "ours").write_text("closed")
                self.assertEqual([c.key for c in branch.diff().changes], ["ours"])
                self.assertRaises(tine.Owned, child.merge)
                (tree / "ours").write_text("synced")
                branch.sync(tree)
                branch.release()
                self.assertTrue(child.merge().landed)
            self.assertEqual(branch.run(["cat", "ours", "theirs"], stdout=subprocess.PIPE, text=True).stdout, "synced")

    def test_mounts_start_one_program_between_them(self) -> None:
        with self.client.fork(count=2) as (branch, gone), branch.mount(local=True):
            with unittest.mock.patch("subprocess.Popen", side_effect=AssertionError("a program was started")):
                with gone.mount(local=True) as tree:
                    (tree / "helped").write_text("yes")
                    gone.sync(tree)
                self.assertEqual(gone.files.read("helped"), b"yes")
                with self.assertRaisesRegex(tine.TineError, "^tine: .*owns"), branch.mount(local=True):
                    pass
                gone.discard()
                with self.client.fork(name=gone.name), self.assertRaisesRegex(tine.TineError, "another has taken its name"), gone.mount():
                    pass
            with tempfile.TemporaryDirectory() as scratch, unittest.mock.patch.dict(os.environ, TMPDIR=scratch), branch.mount() as tree:
                self.assertTrue(os.path.ismount(tree), "another environment gets another helper")

    def test_a_branch_steps_back_under_its_mount(self) -> None:
        with self.client.fork() as (branch,), branch.mount(local=True) as tree:
            (tree / "state").write_text("before")
            with branch.snapshot() as checkpoint:
                (tree / "state").write_text("after")
                self.assertIn("tine reset", checkpoint.merge().note)
                branch.reset(checkpoint)
            self.assertEqual((tree / "state").read_text(), "before")
            self.assertEqual([entry.move for entry in self.client.log(branch.name)], ["reset"])

    def test_a_winner_settles_its_conflicts_in_a_rebase(self) -> None:
        path = unique()
        with self.client.fork() as (branch,):
            branch.files.write(path, b"ours")
            self.main.files.write(path, b"theirs")
            queue = tine.Queue(self.client)
            self.assertFalse(queue.land(branch, lambda _: True).landed)
            self.assertTrue(branch.rebase(choices=[conflict.take("ours") for conflict in branch.rebase().conflicts]).landed)
            self.assertTrue(queue.land(branch, lambda _: True).landed)
            self.assertEqual(self.main.files.read(path), b"ours")

    def test_a_dead_local_mount_marks_its_branch(self) -> None:
        with self.client.fork() as (branch,), tempfile.TemporaryDirectory() as tree:
            with subprocess.Popen(["tine", "mount", "--local", "--foreground", branch.name, tree]) as mount:
                while not os.path.ismount(tree):
                    self.assertIsNone(mount.poll())
                    time.sleep(0.05)
                mount.kill()
            subprocess.run(["tine", "unmount", tree], capture_output=True, check=False)
            branch.release()
            self.assertEqual([loss.kind for loss in branch.losses()], ["local_mount"])
            self.assertRaises(tine.Incomplete, branch.merge)
            branch.accept_loss()
            self.assertEqual(branch.losses(), ())

    def test_a_refused_merge_is_settled(self):
        table, scratch = unique(), unique()
        sql(self.main, f"CREATE TABLE {table} (k int PRIMARY KEY, v text); INSERT INTO {table} VALUES (1, 'base')")
        sql(self.main, f"CREATE TABLE {scratch} (k int PRIMARY KEY)")
        with self.client.fork() as (branch,):
            sql(branch, f"UPDATE {table} SET v = 'ours'; INSERT INTO {scratch} VALUES (1)")
            sql(self.main, f"UPDATE {table} SET v = 'theirs'")
            refused = branch.merge()
            (conflict,) = refused.conflicts
            self.assertFalse(refused.landed)
            self.assertEqual([side["v"] for side in (conflict.base, conflict.ours, conflict.theirs)], ["base", "ours", "theirs"])
            self.assertTrue(branch.merge(choices=[conflict.take("ours")], exclude=[tine.Exclusion("rows", scratch)]).landed)
        self.assertEqual(sql(self.main, f"SELECT v, (SELECT count(*) FROM {scratch}) FROM {table}"), [("ours", 0)])

    def test_errors(self):
        with self.client.fork(name=unique()) as (branch,):
            self.assertRaises(tine.Exists, self.client.fork, name=branch.name)
            self.assertNotIn(branch.access.secret, repr(branch.access))
        self.assertRaises(tine.NotFound, self.client.branch, branch.name)
        self.assertRaises(tine.Invalid, self.main.discard)
        with tine.Client(token="wrong") as stranger:
            self.assertRaises(tine.Denied, stranger.list)

    def test_a_lost_reply_forks_once(self):
        proxy = self.enterContext(http.server.ThreadingHTTPServer(("127.0.0.1", 0), LosesReplies))
        proxy.calls, labels = 0, {"run": unique()}
        threading.Thread(target=proxy.serve_forever, daemon=True).start()
        self.addCleanup(proxy.shutdown)
        with tine.Client(f"http://127.0.0.1:{proxy.server_port}") as client, client.fork(count=2, labels=labels) as group:
            self.assertEqual(proxy.calls, 2)
            self.assertEqual(self.client.list(labels), [branch.info for branch in group])

    def test_a_forked_process_can_use_asyncio(self):
        def work():
            asyncio.run(asyncio.wait_for(tine.AsyncClient().list(), 60))

        work()
        child = multiprocessing.get_context("fork").Process(target=work)
        child.start()
        child.join()
        self.assertEqual(child.exitcode, 0)

    def test_a_dead_node_is_passed_over(self):
        dead = self.enterContext(socket.socket())
        dead.bind(("127.0.0.1", 0))
        url = f"http://127.0.0.1:{dead.getsockname()[1]}"
        with tine.Client(f"{url},{os.environ['TINE_URL']}") as client:
            self.assertEqual({client.branch("main").name for _ in range(20)}, {"main"})
        self.assertRaises(tine.Unavailable, tine.Client(url, retry_for=0).list)


class AsyncClientTest(unittest.IsolatedAsyncioTestCase):
    async def test_a_merge_is_logged_and_reverted(self):
        table = unique()
        async with tine.AsyncClient() as client, client.fork() as (trial,), trial.fork() as (winner,):
            sql(winner, f"CREATE TABLE {table} (n int PRIMARY KEY)")
            first = await winner.merge(trial.name, after_merge=0)
            async with winner.snapshot() as checkpoint:
                sql(winner, f"INSERT INTO {table} VALUES (1)")
                with self.assertRaises(tine.Overtaken):
                    await winner.merge(trial.name, after_merge=0)
                second = await winner.merge(trial.name, since=checkpoint.name, after_merge=first.id, labels={"step": "2"}, keep=60)
            (entry,) = await client.log(trial.name, labels={"step": "2"})
            self.assertEqual(
                (entry.id, entry.since, entry.revertible_until - entry.time), (second.id, checkpoint.name, timedelta(minutes=1))
            )
            self.assertEqual((await client.revert(second.id)).reverts, second.id)
            self.assertEqual(sql(trial, f"SELECT n FROM {table}"), [])

    async def test_locked_work_has_a_limit(self) -> None:
        async def passes(_: tine.AsyncBranch) -> bool:
            return True

        table = unique()
        async with tine.AsyncClient() as client:
            async with client.fork() as (loader,):
                sql(loader, f"CREATE TABLE {table} AS SELECT n, repeat('x', 1000) AS pad FROM generate_series(1, 2000) n")
                await loader.merge()
            async with client.fork() as (winner,):
                sql(winner, f"CREATE INDEX {table}_n ON {table} (n)")
                with self.assertRaisesRegex(tine.TineError, "the limit is 1 "):
                    await winner.merge(lock_limit_mib=1)
                with self.assertRaisesRegex(tine.TineError, "the limit is 1 "):
                    await tine.AsyncQueue(client).land(winner, passes, lock_limit_mib=1)
                self.assertTrue((await winner.merge(lock_limit_mib=20)).landed)
            async with client.fork() as (winner,):
                sql(winner, f"DROP INDEX {table}_n")
                dropped = await winner.merge()
            with self.assertRaisesRegex(tine.TineError, "the limit is 1 "):
                await client.revert(dropped.id, lock_limit_mib=1)
            self.assertEqual((await client.revert(dropped.id, lock_limit_mib=20)).reverts, dropped.id)

    async def test_a_snapshot_stands_still(self):
        labels = {"run": unique()}
        async with tine.AsyncClient() as client:
            async with client.fork(count=2, labels=labels) as group:
                await asyncio.gather(*(b.run(["sh", "-c", 'echo "$TINE_BRANCH" > who'], check=True) for b in group))
                async with group[1].snapshot() as frozen, frozen.mount() as tree:
                    await group[1].run(["rm", "who"], check=True)
                    self.assertEqual((tree / "who").read_text().strip(), group[1].name)
                    self.assertRaises(OSError, (tree / "who").write_text, "changed")
            self.assertEqual(await client.list(labels), [])
