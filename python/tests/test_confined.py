"""Commands in a sandbox, and the environment for mini-swe-agent. Runs against the cluster in TINE_URL."""

import asyncio
import fcntl
import os
import pathlib
import subprocess
import sys
import tempfile
import time
import unittest

import tine
from tine.mini_swe_agent import Environment


class Confined(unittest.TestCase):
    def setUp(self):
        self.client = self.enterContext(tine.Client())
        (self.branch,) = self.enterContext(self.client.fork())

    def said(self, sandbox, script, **options):
        done = sandbox.run(["bash", "-ec", script], capture_output=True, text=True, **options)
        self.assertEqual((done.returncode, done.stderr), (0, ""))
        return done.stdout

    def test_all_three_stores(self):
        with self.branch.sandbox() as sandbox:
            script = """
                mkdir d; psql -Atc 'SELECT 6 * 7' >d/answer
                s3() { curl -fsS --aws-sigv4 aws:amz:us-east-1:s3 -u "$AWS_ACCESS_KEY_ID:$AWS_SECRET_ACCESS_KEY" \
                    -H 'x-amz-content-sha256: UNSIGNED-PAYLOAD' "$AWS_ENDPOINT_URL/$TINE_BUCKET/answer" "$@"; }
                s3 -T d/answer; s3
            """
            self.assertEqual(self.said(sandbox, script), "42\n")
            self.assertEqual(self.said(sandbox, 'cat answer -; echo "$A"', cwd="d", input="in\n", env={"A": "b $c"}), "42\nin\nb $c\n")
        self.assertFalse(sandbox.directory.parent.exists())
        self.assertEqual(self.branch.files.read("d/answer"), b"42\n")

    def test_nothing_else(self):
        outside = pathlib.Path(self.enterContext(tempfile.TemporaryDirectory()))
        (outside / "grader").write_text("hidden")
        (outside / "tool").write_text("shown")
        (outside / "tool").chmod(0o666)
        with self.branch.sandbox(read_only=[outside / "tool"]) as sandbox:
            self.assertNotEqual(self.said(sandbox, "id -u"), "0\n")
            self.assertEqual(self.said(sandbox, "grep -E 'CapPrm|NoNewPrivs' /proc/self/status").split()[1::2], ["0" * 16, "1"])
            self.assertEqual(self.said(sandbox, "tail -n +2 /proc/net/route"), "")
            everything = self.said(sandbox, "cat /proc/[0-9]*/{environ,cmdline} /run/tine/{env,branch.json} 2>&1 || true")
            self.assertIn(self.branch.access.secret, everything)
            self.assertNotIn(os.environ["TINE_TOKEN"], everything)
            self.assertEqual(self.said(sandbox, "ls; cat tool", cwd=outside), "tool\nshown")
            for path in outside / "tool", "/usr/new", "/run/tine/env":
                self.assertNotEqual(sandbox.run(["touch", path], capture_output=True).returncode, 0)

    def test_a_limited_branch_stays_limited(self):
        self.branch.files.write("task/code", "x")
        with tine.Client() as client, client.branch(self.branch.name, path="task").sandbox() as sandbox:
            self.assertEqual(self.said(sandbox, "ls; psql -Atc 'SELECT 1'"), "code\n1\n")
            self.assertNotIn(self.branch.access.secret, self.said(sandbox, "env; cat /run/tine/{env,branch.json}"))

    def test_git_is_told_what_changed(self):
        with self.branch.sandbox() as sandbox:
            self.said(sandbox, "git init -qb main repo; cd repo; echo 1 >f; git add f; git status; git status")
            self.assertEqual(self.said(sandbox, "git ls-files -f; echo 22 >f; git status --short", cwd="repo"), "h f\nAM f\n")

    def test_a_timeout_ends_all_that_a_command_started(self):
        async def work():
            async with (await tine.AsyncClient().branch(self.branch.name)).sandbox() as sandbox:
                running = asyncio.ensure_future(sandbox.run("exec 9>lock; flock 9; setsid sleep 3000 & touch held; wait", shell=True))
                while not (running.done() or (sandbox.directory / "tree/held").exists()):
                    await asyncio.sleep(0.01)
                with self.assertRaises(TimeoutError):
                    await asyncio.wait_for(running, 0)
                with (sandbox.directory / "tree/lock").open() as lock:
                    await asyncio.wait_for(asyncio.to_thread(fcntl.flock, lock, fcntl.LOCK_EX), 120)

        asyncio.run(work())

    def test_it_ends_with_a_trainer_that_is_killed(self):
        script = """if True:
            import os, sys, tine
            with tine.Client().branch(sys.argv[1]).sandbox() as sandbox:
                sandbox.run("echo kept >file", shell=True, check=True)
                os.kill(os.getpid(), 9)
        """
        left = self.enterContext(tempfile.TemporaryDirectory())
        done = subprocess.run([sys.executable, "-c", script, self.branch.name], env=os.environ | {"TMPDIR": left}, check=False)
        self.assertEqual(done.returncode, -9)
        deadline = time.monotonic() + 120
        while list(pathlib.Path(left).glob("*/sandbox/*")):
            self.assertLess(time.monotonic(), deadline)
            time.sleep(0.02)
        self.branch.files.write("other", "nobody owns the branch")
        self.assertEqual(self.branch.files.read("file"), b"kept\n")

    def test_a_refusal_is_raised(self):
        with self.assertRaisesRegex(tine.TineError, "main"), self.client.branch("main").sandbox():
            self.fail("main cannot be owned")

    def test_an_episode(self):
        self.branch.files.write("task/text", "fix it")
        environment = Environment(parent=self.branch.name, cwd="task", env={"WHO": "me"}, timeout=120)
        with environment.branch as fork:
            done = environment.execute({"command": r"cat text; printf '\xff' >&2; echo $WHO >text; exit 3"})
            self.assertEqual(done, {"output": "fix it\ufffd", "returncode": 3, "exception_info": ""})
            late = environment.execute({"command": "sleep 3000"}, timeout=0.5)
            self.assertEqual((late["returncode"], late["exception_info"]), (-1, "The command was killed after 0.5 seconds."))
            for command in ("echo \0", "echo " + "x" * 200_000):
                self.assertIn("must have under", environment.execute({"command": command})["exception_info"])
            self.assertEqual(environment.serialize()["info"]["branch"], fork.name)
            environment.cleanup()
            self.assertEqual([branch.files.read("task/text") for branch in (fork, self.branch)], [b"me\n", b"fix it"])
