"""Finds this machine's relay, which cuts a client off from a silent node and leads its next connection to another."""

import json
import os
import subprocess
import time
from collections.abc import Sequence

from ._errors import TineError

_TRUSTED_FOR = 5.0  # seconds; asking again also starts a relay that has been killed

# It has no lock, which a forked process could inherit. Threads that ask at once get the same answer.
_known: dict[tuple[object, ...], tuple[float, str, str]] = {}


def addresses(program: str, sql: Sequence[str], s3: Sequence[str], file: Sequence[str], tls: bool) -> tuple[str, str]:
    """The local host:port that leads to the SQL doors, and that to the S3 doors. Branches with the same first doors share them."""
    key = (sql[0], s3[0], tls, os.environ.get("SSL_CERT_FILE"))
    if key not in _known or _known[key][0] < time.monotonic():
        # With no token, `tine env` takes the branch from its environment and asks no node. The relay needs no credentials.
        doors = {"TINE_SQL_DOORS": ",".join(sql), "TINE_S3_DOORS": ",".join(s3), "TINE_FILE_DOORS": ",".join(file)}
        env = os.environ | doors | {"TINE_TOKEN": "", "TINE_BRANCH": "any", "TINE_USER": "any", "TINE_TLS": str(tls).lower()}
        done = subprocess.run([program, "env", "--doors=relayed", "--json", "any"], env=env, capture_output=True, text=True, check=False)
        if done.returncode:
            raise TineError(f"{done.stderr.strip()}; `access.direct` needs no relay")
        told = json.loads(done.stdout)
        _known[key] = time.monotonic() + _TRUSTED_FOR, f"{told['PGHOST']}:{told['PGPORT']}", told["AWS_ENDPOINT_URL"].removeprefix("http://")
    return _known[key][1:]
