"""The two places where a rollout can run: a fork, and private copies of the three stores."""

import json
import os
import subprocess
from dataclasses import dataclass
from pathlib import Path
from typing import Any, Protocol

import boto3


def call(*command: str | Path) -> str:
    return subprocess.run(command, check=True, stdout=subprocess.PIPE, text=True).stdout


class Place(Protocol):
    tree: Path
    env: dict[str, str]

    def start(self) -> None: ...
    def checkpoint(self) -> None: ...
    def step_back(self) -> None: ...
    def end(self) -> None: ...


class Fork:
    """A fork with a local mount."""

    def __init__(self, parent: str, directory: Path, mount_flags: list[str]) -> None:
        self.tree, self.env = directory / "tree", dict[str, str]()
        self._flags, self.last, self._made, self._branch = mount_flags, parent, list[str](), ""

    def start(self) -> None:
        self._branch = call("tine", "fork", "--from", self.last).strip()
        self._made.append(self._branch)
        call("tine", "mount", *self._flags, self._branch, self.tree)
        self.env = json.loads(call("tine", "env", self._branch, "--json")) | {"UPLOADS": "uploads/"}

    def checkpoint(self) -> None:
        self.last = call("tine", "snapshot", "--from", self._branch).strip()
        self._made.append(self.last)

    def step_back(self) -> None:
        call("tine", "reset", self._branch, "--to", self.last)

    def end(self) -> None:
        if self.tree.is_mount():
            call("tine", "unmount", self.tree)
        if self._made:
            call("tine", "discard", *self._made)


@dataclass(frozen=True)
class Originals:
    """What private copies are made from."""

    tree: Path
    server: str  # a URL with no database
    template: str
    s3: dict[str, str]  # the variables that open a plain bucket


class Copies:
    """An overlay on the tree, a database from a template, and a prefix in a bucket. A checkpoint copies what is private in each."""

    def __init__(self, originals: Originals, directory: Path) -> None:
        self._originals, self._directory, self._name = originals, directory, directory.name
        self.tree = directory / "tree"
        self.env = originals.s3 | {"DATABASE_URL": f"{originals.server}/{self._name}", "UPLOADS": f"{self._name}/"}
        keys = originals.s3
        self._s3: Any = boto3.session.Session(keys["AWS_ACCESS_KEY_ID"], keys["AWS_SECRET_ACCESS_KEY"], region_name=keys["AWS_REGION"]).client(
            "s3", endpoint_url=keys["AWS_ENDPOINT_URL"]
        )

    def _sql(self, *statements: str) -> None:
        call("psql", "-Xq", "-vON_ERROR_STOP=1", f"{self._originals.server}/postgres", "-cSET client_min_messages = error", *(f"-c{s}" for s in statements))

    def _mount(self) -> None:
        layers = f"lowerdir={self._originals.tree},upperdir={self._directory}/upper,workdir={self._directory}/work"
        call("mount", "-t", "overlay", "-o", layers, "overlay", self.tree)

    def _copy_database(self, source: str, target: str) -> None:
        self._sql(f"DROP DATABASE IF EXISTS {target}", f"CREATE DATABASE {target} TEMPLATE {source} STRATEGY file_copy")

    def _copy_objects(self, source: str, target: str) -> None:
        bucket = self.env["TINE_BUCKET"]

        def names(prefix: str) -> set[str]:
            return {found["Key"].removeprefix(prefix) for found in self._s3.list_objects_v2(Bucket=bucket, Prefix=prefix).get("Contents", [])}

        for name in names(f"{target}/") - names(f"{source}/"):
            self._s3.delete_object(Bucket=bucket, Key=f"{target}/{name}")
        for name in names(f"{source}/"):
            self._s3.copy_object(Bucket=bucket, Key=f"{target}/{name}", CopySource=f"{bucket}/{source}/{name}")

    def _copy_layer(self, source: str, target: str) -> None:
        call("rm", "-rf", self._directory / target)
        call("cp", "-a", self._directory / source, self._directory / target)

    def start(self) -> None:
        for name in ("tree", "upper", "work"):
            os.makedirs(self._directory / name)
        self._mount()
        self._copy_database(self._originals.template, self._name)

    def checkpoint(self) -> None:
        self._copy_layer("upper", "kept")
        self._copy_database(self._name, f"{self._name}_kept")
        self._copy_objects(self._name, f"{self._name}_kept")

    def step_back(self) -> None:
        call("umount", self.tree)
        self._copy_layer("kept", "upper")
        self._mount()
        self._copy_database(f"{self._name}_kept", self._name)
        self._copy_objects(f"{self._name}_kept", self._name)

    def end(self) -> None:
        if self.tree.is_mount():
            call("umount", self.tree)
        self._sql(f"DROP DATABASE IF EXISTS {self._name}", f"DROP DATABASE IF EXISTS {self._name}_kept")
