"""A fork for somebody else's container, and the provider for NeMo Gym. Runs against the cluster in TINE_URL."""

import asyncio
import dataclasses
import shlex
import subprocess
import time
import types
import unittest
from collections.abc import Iterable
from typing import Any

import tine
from tine.nemo_gym import Provider

APP = "psql -XAt postgresql://shop:secret@localhost:5432/shop"


def contained(binds: Iterable[tuple[str, str, bool]], words: list[str], own_network: bool = True) -> "subprocess.CompletedProcess[str]":
    command = [
        "bwrap",
        "--die-with-parent",
        "--unshare-pid",
        *["--unshare-net"] * own_network,
        "--proc",
        "/proc",
        "--dev",
        "/dev",
        "--clearenv",
    ]
    system = [(path, path, True) for path in ("/usr", "/bin", "/lib", "/lib64", "/etc")]
    for source, target, read_only in [*system, *binds]:
        command += ["--ro-bind" if read_only else "--bind", source, target]
    command += ["--setenv", "PATH", "/usr/bin", "--chdir", "/workspace", *words]
    return subprocess.run(command, stdin=subprocess.DEVNULL, capture_output=True, text=True, check=False)


def shell(rollout: tine.Rollout, text: str) -> str:
    done = contained(rollout.binds, ["sh", "-c", rollout.script(text)])
    return (done.stdout + done.stderr).strip()


class Logins(unittest.TestCase):
    def setUp(self) -> None:
        self.rollout = self.enterContext(tine.Rollout(tine.Client(), databases=["shop"]))

    def test_the_applications_own_login_reaches_the_fork(self) -> None:
        self.assertEqual(
            shell(self.rollout, f"{APP} -qc 'CREATE TABLE own_login AS SELECT 7 n'; psql -XAt -U other -c 'TABLE own_login'"), "7"
        )
        self.assertEqual(self.rollout.branch.run(["psql", "-XAtc", "TABLE own_login"], capture_output=True, text=True).stdout, "7\n")
        self.assertEqual(shell(self.rollout, f"PGOPTIONS='-c timezone=Asia/Tokyo' {APP} -c 'SHOW timezone'"), "Asia/Tokyo")

    def test_other_databases_keep_their_names(self) -> None:
        self.assertIn('database "shop_test" does not exist', shell(self.rollout, f"{APP}_test -c ''"))
        made = shell(self.rollout, f"{APP} -qc 'CREATE DATABASE shop_test'; {APP}_test -c 'SELECT current_database()'")
        self.assertEqual(made, "shop_test")

    def test_a_statement_can_be_cancelled(self) -> None:
        sleeping = "SELECT FROM pg_stat_activity WHERE query = 'SELECT pg_sleep(300)'"
        text = f"""timeout 400 {APP} -c 'SELECT pg_sleep(300)' & until {APP} -c "SELECT EXISTS ({sleeping})" | grep -q t; do sleep 0.1; done
            while kill -INT $(pgrep -x psql) 2>/dev/null; do sleep 0.2; done; wait"""
        self.assertIn("canceling statement due to user request", shell(self.rollout, text))

    def test_commands_that_start_at_once_share_a_bridge(self) -> None:
        each = shlex.join(self.rollout.argv(["psql", "-XAtc", "VALUES(1)"]))
        done = contained(self.rollout.binds, ["sh", "-c", f"for _ in 1 2 3 4 5 6; do {each} & done; wait"])
        self.assertEqual((done.stdout, done.stderr), ("1\n" * 6, ""))

    def test_it_is_refused_in_the_machines_network(self) -> None:
        done = contained(self.rollout.binds, ["sh", "-c", self.rollout.script("echo ran")], own_network=False)
        self.assertEqual((done.returncode, done.stdout), (125, ""))
        self.assertIn("needs a network namespace of the sandbox's own", done.stderr)


class Lives(unittest.TestCase):
    def names(self) -> set[str]:
        return {branch.name for branch in tine.Client().list()}

    def test_it_is_renewed_until_it_is_closed(self) -> None:
        client = tine.Client()
        with tine.Rollout(client, ttl=20) as rollout:
            made = rollout.branch, rollout.snapshot()
            deadline = time.monotonic() + 60
            while any(client.branch(branch.name).info.expires == branch.info.expires for branch in made):
                self.assertLess(time.monotonic(), deadline)
                time.sleep(0.2)
        self.assertFalse({branch.name for branch in made} & self.names())

    def test_a_fork_that_is_kept_has_all_that_was_written(self) -> None:
        rollout = tine.Rollout(tine.Client())
        with rollout.branch:
            shell(rollout, "echo late >late")
            rollout.close(keep=True)
            self.assertEqual(rollout.branch.files.read("late"), b"late\n")

    def test_bad_options_leave_no_fork(self) -> None:
        before = self.names()
        for options in {"workdir": "app"}, {"workdir": "/run"}, {"ttl": 0}:
            self.assertRaises(ValueError, tine.Rollout, tine.Client(), **options)  # type: ignore[arg-type]
        self.assertRaises(TypeError, tine.Rollout, tine.Client(), databases="shop")
        self.assertLessEqual(self.names(), before)


@dataclasses.dataclass(frozen=True)
class Spec:
    """The fields of the framework's that the provider reads."""

    workdir: str | None = None
    env: dict[str, str] = dataclasses.field(default_factory=dict)
    provider_options: dict[str, Any] = dataclasses.field(default_factory=dict)


class Runner:
    """Stands in for the framework's provider of this name."""

    name = "bwrap"

    async def create(self, spec: Spec) -> Any:
        if unknown := set(spec.provider_options) - {"mounts"}:
            raise ValueError(unknown)
        binds = [(source, target, how == "ro") for source, target, how in (bind.split(":") for bind in spec.provider_options["mounts"])]
        return types.SimpleNamespace(sandbox_id=binds[0][0], binds=binds)

    async def exec(self, handle: Any, command: str, cwd: str) -> str:
        return (await asyncio.to_thread(contained, handle.binds, ["env", "-C", cwd, "sh", "-c", command])).stdout

    async def close(self, handle: Any) -> None:
        handle.binds = None


class NemoGym(unittest.IsolatedAsyncioTestCase):
    async def test_each_sandbox_has_a_fork(self) -> None:
        provider = Provider(Runner(), labels={"gym": "each"})

        async def episode(n: int) -> tuple[str, bytes]:
            handle = await provider.create(Spec(provider_options={"tine": {"databases": ["shop"]}}))
            said = await provider.exec(handle, f"{APP} -qc 'CREATE TABLE gym AS SELECT {n}' -c 'TABLE gym' | tee gym")
            written = provider.rollout(handle.sandbox_id).snapshot().files.read("gym")
            await provider.close(handle)
            return said, written

        self.assertEqual(await asyncio.gather(*map(episode, range(3))), [(f"{n}\n", b"%d\n" % n) for n in range(3)])
        self.assertEqual(tine.Client().list({"gym": "each"}), [])

    async def test_a_sandbox_that_fails_to_start_leaves_no_fork(self) -> None:
        with self.assertRaisesRegex(ValueError, "unknown"):
            await Provider(Runner(), labels={"gym": "failed"}).create(Spec(provider_options={"unknown": 1}))
        self.assertEqual(tine.Client().list({"gym": "failed"}), [])
