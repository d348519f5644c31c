"""Puts the tine program in the wheel. Building that takes Go and a C compiler; installing it takes neither."""

import subprocess
from pathlib import Path

from setuptools import Command, setup
from setuptools.command.bdist_wheel import bdist_wheel


class BuildProgram(Command):
    """Stands in for the step that copies scripts, so that pip installs the program itself, with no Python in front of it."""

    def initialize_options(self) -> None:
        self.build_dir: str | None = None

    def finalize_options(self) -> None:
        self.set_undefined_options("build", ("build_scripts", "build_dir"))

    def get_source_files(self) -> list[str]:
        return []

    def run(self) -> None:
        profile = "cmd/tine/rollouts.pgo" if Path("cmd/tine/rollouts.pgo").exists() else "off"
        subprocess.run(["go", "build", f"-pgo={profile}", "-ldflags=-w", "-o", Path(str(self.build_dir), "tine"), "./cmd/tine"], check=True)


class PlatformWheel(bdist_wheel):
    """For any Python, on this kind of machine."""

    def finalize_options(self) -> None:
        super().finalize_options()
        self.plat_name_supplied = True


setup(scripts=["cmd/tine"], cmdclass={"build_scripts": BuildProgram, "bdist_wheel": PlatformWheel})
