"""The cluster. Each server has a node, the stand-ins for files and objects, one row host's primary, and the standbys of two others."""

import argparse
import datetime
import json
import os
import re
import secrets
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from machines import Machine, lay_network, patiently, sh

DATA = ["--rows", "100000", "--files", "3000", "--objects", "3000"]
SETTINGS = ["max_wal_size=128MB", "min_wal_size=32MB", "wal_keep_size=384MB", "shared_buffers=128MB", "log_lock_waits=on"]
SETTINGS += ["min_dynamic_shared_memory=0", "dynamic_shared_memory_type=sysv", "log_timezone=UTC"]
Places = list[tuple[Machine, int]]


def at(places: Places) -> str:
    return ",".join(f"{m.address}:{port}" for m, port in places)


class Cluster:
    def __init__(self, options: argparse.Namespace) -> None:
        self.keep, self.disks, self.secret = Path(options.keep), Path(options.inside, "memory"), secrets.token_hex(16)
        self.disks.mkdir(exist_ok=True)
        sh("mount", "-t", "tmpfs", "-o", "mode=1777", "failures", str(self.disks))
        lay_network()
        count, each, cores = options.servers, options.cores_each, sorted(os.sched_getaffinity(0))
        self.servers = [Machine(f"s{i + 1}", 11 + i, cores[i * each : (i + 1) * each]) for i in range(count)]
        rest = cores[count * each :]
        self.mains = [Machine(f"m{i + 1}", 201 + i, rest[:1]) for i in range(3)]
        os.sched_setaffinity(0, rest[1:] or rest)
        self.hosts = {f"h{i + 1}": [(self.servers[(i + k) % count], 5441 + i) for k in range(3)] for i in range(count)}
        self.databases: dict[str, Places] = {"main": [(m, 5432) for m in self.mains]} | self.hosts

        self.certificates = self.disks / "certificates"
        sh(str(Path(__file__).parents[2] / "deploy/make-certs"), str(self.certificates), *(m.address for m in self.servers))
        self.env = {name: value for name, value in os.environ.items() if name in ("PATH", "TINE_POSTGRES_BIN")} | {
            "TINE_TOKEN": self.secret,
            "TINE_URL": ",".join(f"https://{m.address}:7401" for m in self.servers),
            "SSL_CERT_FILE": f"{self.certificates}/ca.pem",
            "TMPDIR": str(self.disks),
            "HOME": str(self.disks),
            "XDG_CACHE_HOME": str(self.keep),
            "AWS_EC2_METADATA_DISABLED": "true",
        }
        self.start(options.priority, each)

    def start(self, priority: int, cores: int) -> None:
        for name, places in self.databases.items():
            for m, port in places:
                flags = ["--listen", f"{m.address}:{port}", "--peers", at(places), *(f"--set={s}" for s in SETTINGS)]
                self.launch(m, name, ["standin", "postgres", *flags], priority)
        peers = ",".join(f"{m.name}={m.address}:7400" for m in self.servers)
        for m in self.servers:
            for kind, port in ("file", 7410), ("s3", 7411):
                self.launch(m, kind, ["standin", kind, "--listen", f"{m.address}:{port}", "--peers", self.all_at(port)], priority)
            flags = [f"--listen-{door}={m.address}:{7400 + i}" for i, door in enumerate(["peer", "control", "sql", "s3", "file"])]
            flags += [f"--tls-ca={self.certificates}/ca.pem", "--revert-window=5s", "--young-bytes=-1", f"--pool-size={4 * cores}"]
            flags += [f"--tls-cert={self.certificates}/{m.address}.pem", f"--tls-key={self.certificates}/{m.address}.key"]
            self.launch(m, "node", ["node", "--name", m.name, "--shards", str(2 * len(self.servers)), "--peers", peers, *flags], priority)
        patiently(lambda: self.tine("cluster", "wait"))
        self.tine("bench", "load", *DATA)
        with ThreadPoolExecutor() as pool:
            list(pool.map(self.enlist, self.hosts))
        patiently(lambda: self.primary("main", standbys=2))

    def launch(self, m: Machine, part: str, args: list[str], priority: int) -> None:
        stores = {
            "TINE_POSTGRES_PASSWORD": self.secret,
            "TINE_DATABASE": self.url("main"),
            "TINE_FILES": f"standin+file://{self.secret}@{self.all_at(7410)}",
            "TINE_OBJECTS": f"standin+s3://{self.secret}@{self.all_at(7411)}",
        }
        with open(self.keep / f"{m.name}-{part}.log", "w") as log:
            m.start(
                part, ["tine", *args, "--dir", f"{self.disks}/{m.name}-{part}"], priority, stdout=log, stderr=log, env=self.env | stores
            )

    def enlist(self, host: str) -> None:
        patiently(lambda: self.primary(host, standbys=2))
        patiently(lambda: self.tine("host", "add", host, TINE_HOST_DATABASE=self.url(host)))

    def all_at(self, port: int) -> str:
        return at([(m, port) for m in self.servers])

    def url(self, database: str) -> str:
        return f"postgres://postgres:{self.secret}@{at(self.databases[database])}/app?sslmode=disable&connect_timeout=2"

    def tine(self, *args: str, **env: str) -> str:
        return sh("tine", *args, env=self.env | env, timeout=300)

    def psql(self, database: str, *commands: str) -> list[str]:
        return sh("psql", self.url(database), "-XAtq", *(f"--command={c}" for c in commands), env=self.env, timeout=300).split()

    def primary(self, database: str, standbys: int = 1) -> Machine:
        count, address = self.psql(database, "SELECT count(*) FROM pg_stat_replication WHERE sync_state = 'quorum'", r"\echo :HOST")
        if int(count) < standbys:
            raise RuntimeError(f"{database} has {count} synchronous standbys")
        return next(m for m, _ in self.databases[database] if m.address == address)

    def branches(self, homes: dict[str, Machine]) -> dict[str, int]:
        """Counts the live branches whose rows are on each server, given where each host's primary is."""
        hosts = json.loads(self.tine("host", "list", "--json"))["hosts"]
        return {m.name: sum(h["branches"] for h in hosts if homes[h["name"]] is m) for m in self.servers}

    def logged(self, m: Machine, part: str, pattern: str) -> list[str]:
        return re.findall(pattern, (self.keep / f"{m.name}-{part}.log").read_text(errors="replace"))

    def leader(self) -> Machine:
        """Returns the server that leads the manifest, which is group 1."""
        elected = r"leadership changed.* group=1 term=(\d+) leading=true"
        return max(self.servers, key=lambda m: max(map(int, self.logged(m, "node", elected)), default=0))

    def promoted(self, database: str) -> float:
        """Returns when the database's latest primary began to let clients in."""
        enlisted = r'(\S+ \S+) UTC .*"synchronous_standby_names" changed'
        times = [t for m, _ in self.databases[database] for t in self.logged(m, database, enlisted)]
        return datetime.datetime.fromisoformat(max(times) + "Z").timestamp()
