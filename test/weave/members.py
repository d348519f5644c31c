"""The clients of a cluster that `tine env` describes."""
import http.client
import json
import os
from typing import Any
from urllib.parse import urlsplit

import psycopg

from tine._files import Files

Json = dict[str, Any]


class Declined(Exception):
    """The API has said that a call changed nothing, and never will."""


class Control:
    def __init__(self) -> None:
        self.connection = http.client.HTTPConnection(urlsplit(os.environ['TINE_URL'].split(',')[0]).netloc, timeout=60)

    def call(self, name: str, request: Json) -> Json:
        self.connection.request('POST', '/v1/' + name, json.dumps(request), {'Authorization': 'Bearer ' + os.environ['TINE_TOKEN']})
        response = self.connection.getresponse()
        said = response.read().decode()
        if response.status != 200:
            raise (Declined if response.status < 429 else RuntimeError)(f'{name}: {response.status} {said}')
        reply: Json = json.loads(said)
        return reply


class Member:
    """One branch of a history."""

    def __init__(self, described: Json, doors: Json, parent: 'Member | None' = None) -> None:
        user, secret = described['credentials']['user'], described['credentials']['secret']
        self.name: str = described['name']
        self.parent = parent
        self.state: dict[str, str] = dict(parent.state) if parent else {}  # as last read or written
        self.url = f"postgres://{user}:{secret}@{doors['sql'][0]}/{doors['database']}"
        self.files = Files(['http://' + doors['s3'][0]], user, secret)
        self.connection: Any = None  # made late, since a fork may take a merge before anyone has connected to it

    def sql(self, text: str) -> list[tuple[str, str]]:
        self.connection = self.connection or psycopg.connect(self.url, autocommit=True, prepare_threshold=None)
        cursor = self.connection.execute(text)
        return list(cursor) if cursor.description else []

    def close(self) -> None:
        if self.connection:
            self.connection.close()

    def descends_from(self, other: 'Member') -> bool:
        return self is other or self.parent is not None and self.parent.descends_from(other)
