"""A branch's files for programs with no rights. Runs against the cluster in TINE_URL."""

import asyncio
import os
import pathlib
import unittest

import tine


@unittest.skipUnless(os.geteuid() == 0, "only root can act as another user")
class OtherUsers(unittest.TestCase):
    def test_a_command_that_gives_up_root(self) -> None:
        as_user = ["setpriv", "--reuid=1500", "--regid=1500", "--clear-groups"]
        with tine.Client().fork() as (branch,):
            branch.run([*as_user, "sh", "-c", "echo hello >notes"], owner=(1500, 1500), check=True)
            self.assertEqual(branch.run([*as_user, "cat", "notes"], allow_other=True, capture_output=True).stdout, b"hello\n")

    def test_variables_are_in_no_arguments(self) -> None:
        secret = "a b\n=" + os.urandom(8).hex()
        with tine.Client().fork() as (branch,), branch.sandbox() as box:
            done = box.run(["sh", "-c", 'printf %s "$SECRET"'], env={"SECRET": secret}, capture_output=True, text=True)
            self.assertEqual(done.stdout, secret)
            self.assertNotIn(secret[-16:], " ".join(done.args))
            self.assertRaises(ValueError, box.run, ["true"], env={"A": "1\0B=2"})

    def test_an_owner_with_asyncio(self) -> None:
        async def owner() -> int:
            async with tine.AsyncClient().fork() as (branch,), branch.mount(owner=(7, 8)) as tree:
                return tree.stat().st_gid

        self.assertEqual(asyncio.run(owner()), 8)


class WithNoMount(unittest.TestCase):
    def test_read_write_list_and_remove(self) -> None:
        odd, large = os.fsdecode(b"d/\xff +&%2F?#"), os.urandom(9 << 20)
        with tine.Client().fork() as (branch,):
            files = branch.files
            files.write(odd, large)
            files.write(pathlib.Path("d/run"), "größe", mode=0o755)
            files.write("./d/run", b"")
            branch.run(["ln", "-s", "run", "d/link"], check=True)
            self.assertEqual((files.read(odd), files.read("d/run")), (large, b""))
            self.assertEqual(branch.run(["cat", odd], capture_output=True).stdout, large)
            self.assertEqual(
                [(e.name, e.kind, e.mode, e.size, e.target) for e in files.list("d")],
                [("link", "symlink", 0o777, 3, "run"), ("run", "file", 0o755, 0, ""), (odd[2:], "file", 0o644, len(large), "")],
            )
            files.remove("d/run")
            self.assertRaises(FileNotFoundError, files.read, "d/run")
            self.assertRaises(IsADirectoryError, files.write, "d", large)
            self.assertRaises(NotADirectoryError, files.list, odd)
            self.assertRaises(OSError, files.remove, "d")
            for path in "../x", "/etc/passwd", "d/link":
                self.assertRaises(tine.Invalid, files.read, path)
            self.assertRaises(tine.Invalid, files.write, "f", "", mode=0o4755)
            with branch.snapshot() as snapshot:
                self.assertRaisesRegex(OSError, "Errno 30", snapshot.files.write, "f", large)
            self.assertRaises(tine.Denied, tine.Files([f"http://{branch.access.s3[0]}"], branch.access.user, "wrong").list)

    def test_a_long_directory_past_a_dead_node(self) -> None:
        with tine.Client().fork() as (branch,):
            branch.run("mkdir d; cd d; seq 10000 14999 | xargs touch", shell=True, local=True, check=True)
            files = tine.Files(["http://127.0.0.1:1", f"http://{branch.access.s3[0]}"], branch.access.user, branch.access.secret)
            self.assertRaises(FileNotFoundError, files.remove, "none")
            self.assertEqual([entry.name for entry in files.list("d")], [*map(str, range(10000, 15000))])

    def test_with_asyncio(self) -> None:
        async def round_trip() -> list[bytes]:
            async with tine.AsyncClient().fork() as (branch,):
                await asyncio.gather(*(branch.files.write(f"d/{n:03}", str(n)) for n in range(100)))
                await branch.files.remove("d/000")
                return await asyncio.gather(*(branch.files.read(f"d/{entry.name}") for entry in await branch.files.list("d")))

        self.assertEqual(asyncio.run(round_trip()), [str(n).encode() for n in range(1, 100)])
