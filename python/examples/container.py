"""An application in a container of runc's, as root, with a server that outlasts a turn and a config that knows nothing of Tine.

Needs root, `runc` and `psql`, and a cluster in TINE_URL and TINE_TOKEN. This machine's /usr stands in for an image.
"""

import contextlib
import json
import subprocess
import tempfile
from collections.abc import Callable, Iterator
from pathlib import Path

import tine

PREPARE = """psql -qc 'CREATE TABLE example_stock (id int PRIMARY KEY, n int)' -c 'INSERT INTO example_stock VALUES (1, 10)'
echo postgresql://shop:secret@db:5432/shop_development >example.url"""
SERVER = 'mkfifo /tmp/stock; while :; do psql "$(cat example.url)" -Atc "SELECT n FROM example_stock" >/tmp/stock; done'
# Stands in for an agent's turn.
TURN = 'psql "$(cat example.url)" -qAtc "UPDATE example_stock SET n = n + {} RETURNING n" >example.txt'


def write_bundle(bundle: Path, rollout: tine.Rollout) -> None:
    root = bundle / "rootfs"
    for name in "etc", "tmp":
        (root / name).mkdir(parents=True)
    for name in "bin", "lib", "lib64":
        (root / name).symlink_to(f"usr/{name}")
    (root / "etc/hosts").write_text("127.0.0.1 localhost db\n")
    (root / "etc/passwd").write_text("root:x:0:0::/tmp:/bin/sh\n")
    subprocess.run(["runc", "spec"], cwd=bundle, check=True)
    spec = json.loads((bundle / "config.json").read_text())
    spec["root"]["readonly"] = False
    spec["process"] |= {"terminal": False, "args": ["sleep", "infinity"], "cwd": "/app"}
    spec["process"]["env"] += [f"{name}={value}" for name, value in rollout.env.items()]
    for source, target, read_only in [("/usr", "/usr", True), *rollout.binds]:
        spec["mounts"].append({"source": source, "destination": target, "options": ["bind", "ro" if read_only else "rw"]})
    (bundle / "config.json").write_text(json.dumps(spec))


@contextlib.contextmanager
def container(rollout: tine.Rollout) -> Iterator[Callable[[str], str]]:
    """Yields what runs a shell's text inside, and returns its output."""
    with tempfile.TemporaryDirectory() as bundle:
        write_bundle(Path(bundle), rollout)
        runc, name = ["runc", "--root", f"{bundle}/state"], rollout.branch.name
        quiet = subprocess.DEVNULL
        subprocess.run([*runc, "run", "--detach", "--bundle", bundle, name], stdin=quiet, stdout=quiet, stderr=quiet, check=True)
        try:
            yield lambda text: subprocess.check_output([*runc, "exec", name, "sh", "-c", rollout.script(text)], text=True).strip()
        finally:
            subprocess.run([*runc, "delete", "--force", name], check=True)


def episode(client: tine.Client) -> None:
    with client.fork(ttl=600) as (task,):
        task.run(PREPARE, shell=True, check=True)
        with tine.Rollout(client, task.name, workdir="/app", databases=["shop_development"]) as rollout, container(rollout) as run:
            run(f"({SERVER}) >/dev/null 2>&1 & until [ -p /tmp/stock ]; do sleep 0.01; done")
            checkpoint = rollout.snapshot()
            run(TURN.format(-10))
            print("after a bad turn, the server says", run("cat /tmp/stock"))
            rollout.reset(checkpoint)
            run(TURN.format(5))
            print("after a step back and a good one, it says", run("cat /tmp/stock"))
            rollout.branch.merge("main")
    print("main has", int(client.branch("main").files.read("example.txt")))


if __name__ == "__main__":
    episode(tine.Client())
