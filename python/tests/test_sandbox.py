"""A branch's files for programs with no rights. Runs against the cluster in TINE_URL."""

import asyncio
import os
import unittest

import tine


@unittest.skipUnless(os.geteuid() == 0, "only root can act as another user")
class OtherUsers(unittest.TestCase):
    def test_a_command_that_gives_up_root(self) -> None:
        as_user = ["setpriv", "--reuid=1500", "--regid=1500", "--clear-groups"]
        with tine.Client().fork() as (branch,):
            branch.run([*as_user, "sh", "-c", "echo hello >notes"], owner=(1500, 1500), check=True)
            self.assertEqual(branch.run([*as_user, "cat", "notes"], allow_other=True, capture_output=True).stdout, b"hello\n")

    def test_an_owner_with_asyncio(self) -> None:
        async def owner() -> int:
            async with tine.AsyncClient().fork() as (branch,), branch.mount(owner=(7, 8)) as tree:
                return tree.stat().st_gid

        self.assertEqual(asyncio.run(owner()), 8)
