"""Plays a history on a cluster, and records it as test/promises/web.go does, for the same judge.

A cell is a row with a key (r), a row with none (t) or a file (f). A row with a key and a file each have three parts, which merges can join."""
import json
import random
import secrets
import uuid
from collections import Counter
from typing import NamedTuple

import episodes
from histories import History
from members import Control, Declined, Json, Member

SCHEMA = '''CREATE TABLE IF NOT EXISTS r (id bigint PRIMARY KEY, grp bigint NOT NULL, a text, b text, c text);
CREATE TABLE IF NOT EXISTS t (web bigint, v text);
CREATE INDEX IF NOT EXISTS by_web ON t (web)'''
APART = '\n-\n-\n'  # between the parts of a file


class Breach(NamedTuple):
    promise: str
    step: int
    why: str


class Stage:
    """A cluster whose main nobody else writes."""

    def __init__(self) -> None:
        self.control = Control()
        opened = self.control.call('open', {'branch': 'main'})
        self.main = Member(opened, opened['doors'])
        self.main.sql(SCHEMA)
        self.hosts = [host['name'] for host in self.control.call('hosts', {})['hosts'] or ()]


class Play:
    def __init__(self, stage: Stage, history: History) -> None:
        self.stage, self.call = stage, stage.control.call
        self.id = 1 + secrets.randbelow(10**12)  # keeps its cells apart from those that earlier plays have left on main
        self.dir = f'w{self.id}/'
        self.kinds = {step[2] for step in history if step[0] == 'write'}
        self.members = {'main': stage.main}
        self.landed: dict[int, tuple[int, str]] = {}  # by label, a merge's id and target
        # The judge takes a rebase for a new fork of main, into which the branch is merged.
        self.lives: dict[str, str] = {}  # by branch, that fork's name
        self.moved: set[str] = set()  # those that have been rebased, and their descendants
        self.events: list[Json] = []
        self.breaches: list[Breach] = []
        self.n: Counter[str] = Counter()
        self.at = 0
        self.perform(history)
        episodes.judge_webs(self.events, lambda promise, e, why: self.breaches.append(Breach(promise, e['at'], why)), self.n)

    def perform(self, history: History) -> None:
        main = self.stage.main
        main.state = {}
        try:
            if 'f' in self.kinds:
                main.files.write(self.dir + 'keep', '')
            for self.at, (verb, *arguments) in enumerate(history):
                getattr(self, verb)(*arguments)
            for name in self.members:
                self.read(name)
        finally:
            for name in [*self.members][1:]:
                self.drop(name)
            main.sql(f'DELETE FROM t WHERE web = {self.id}')

    def emit(self, kind: str, on: str, event: Json) -> None:
        event = event | {'k': 'web ' + kind, 'web': self.id, 'on': on, 's': 0, 'e': 0, 'at': self.at}
        lives = {role: self.lives.get(event[role], event[role]) for role in ('on', 'from', 'since', 'against') if role in event}
        self.events.append(event | lives)

    def write(self, name: str, kind: str, key: int, seed: int) -> None:
        if member := self.members.get(name):
            cell, value = {'r': self.write_row, 't': self.write_keyless, 'f': self.write_file}[kind](member, key, seed)
            member.state = {k: v for k, v in (member.state | {cell: value}).items() if v}
            self.emit('set', name, {'cells': {cell: value}, 'unsure': False})

    def write_row(self, member: Member, key: int, seed: int) -> tuple[str, str]:
        old, row = member.state.get(f'r{key}', ''), self.id * 100 + key
        value = edited(old.removeprefix('0|'), seed)
        if not value:
            member.sql(f'DELETE FROM r WHERE id = {row}')
        elif old:
            member.sql(f"UPDATE r SET {'abc'[seed % 3]} = 'v{seed}' WHERE id = {row}")
        else:
            member.sql(f"INSERT INTO r VALUES ({row}, 0, 'v{seed}', 'v{seed}', 'v{seed}')")
        return f'r{key}', value and '0|' + value

    def write_keyless(self, member: Member, key: int, seed: int) -> tuple[str, str]:
        single = sorted(cell for cell, copies in member.state.items() if cell[0] == 't' and copies == '1')
        if single and seed % 5 < 2:
            cell = single[key % len(single)]
            member.sql(f"DELETE FROM t WHERE web = {self.id} AND v = '{cell[1:]}'")
            return cell, ''
        member.sql(f"INSERT INTO t VALUES ({self.id}, 'v{seed}')")
        return f'tv{seed}', '1'

    def write_file(self, member: Member, key: int, seed: int) -> tuple[str, str]:
        if value := edited(member.state.get(f'f/{key}', ''), seed):
            member.files.write(f'{self.dir}{key}', value.replace('|', APART) + '\n')
        else:
            member.files.remove(f'{self.dir}{key}')
        return f'f/{key}', value

    def read(self, name: str) -> None:
        member, first = self.members[name], self.id * 100
        got: dict[str, str] = {}
        if 'r' in self.kinds:
            got.update(member.sql(f"SELECT 'r' || id % 100, concat_ws('|', grp, a, b, c) FROM r WHERE id BETWEEN {first} AND {first + 99}"))
        if 't' in self.kinds:
            got.update(member.sql(f"SELECT 't' || v, count(*)::text FROM t WHERE web = {self.id} GROUP BY v"))
        for entry in member.files.list(self.dir[:-1]) if 'f' in self.kinds else ():
            if entry.name != 'keep':
                got['f/' + entry.name] = member.files.read(self.dir + entry.name).decode()[:-1].replace(APART, '|')
        member.state = dict(got)
        self.emit('read', name, {'got': got})

    def fork(self, parent: str, name: str) -> None:
        if parent not in self.members:
            return
        request = {'name': f'w{self.id}-{name}', 'from': self.members[parent].name}
        if hosts := self.stage.hosts:
            request['host'] = hosts[int(name[1:]) % len(hosts)]
        reply = self.call('fork', request)
        self.members[name] = Member(reply['branches'][0], reply['doors'], self.members[parent])
        self.emit('fork', name, {'from': parent})
        if parent in self.moved:
            self.moved.add(name)

    def drop(self, name: str) -> None:
        if member := self.members.pop(name, None):
            member.close()
            self.call('discard', {'branches': [member.name]})
            self.emit('drop', name, {})

    def rebase(self, name: str, chooser: int) -> None:
        if name not in self.members:
            return
        heir = f'{name}@{self.at}'
        self.emit('fork', heir, {'from': 'main'})
        if self.land('rebase', heir, {'branch': self.members[name].name}, {'from': name, 'combine': False}, chooser) is None:
            if 'left out' in self.events[-1].get('declined', ''):  # the judge does not know what a rebase would drop
                self.events.pop()
            self.emit('drop', heir, {})
        else:
            self.emit('drop', name, {})
            self.lives[name] = heir
            self.moved |= {other for other, member in self.members.items() if member.descends_from(self.members[name])}
            self.landed = {label: merge for label, merge in self.landed.items() if merge[1] != name}
        self.read(name)

    def diff(self, name: str, against: str) -> None:
        # The judge knows no base for a diff between the earlier and later lives of branches.
        if not {name, against} <= self.members.keys() or against != 'main' and self.moved & {name, against}:
            return
        got: dict[str, list[list[str]]] = {}
        for change in self.call('diff', {'branch': self.members[name].name, 'against': self.members[against].name})['changes'] or ():
            cell = self.cell(change)
            if cell == 't*':
                cell = 't' + json.loads(change['key'])['v']
            values = [spelled(change.get(side)) for side in ('before', 'after')] if cell[0] == 'r' else []
            got.setdefault(cell, []).append([change['op'], *values])
        self.emit('diff', name, {'against': against, 'got': got})

    def merge(self, source: str, target: str, label: int, options: Json) -> None:
        since = options.get('since')
        if not {source, target, since or source} <= self.members.keys() or since and source in self.moved:
            return
        event: Json = {'from': source, 'combine': 'combine' in options}
        request: Json = {'branch': self.members[source].name, 'into': self.members[target].name, 'combine': event['combine']}
        if since:
            request['since'], event['since'] = self.members[since].name, since
        if kind := options.get('exclude'):
            event['exclude'] = [kind]
            request['exclude'] = [{'store': 'rows', 'name': 'r'} if kind == 'r' else {'store': 'files', 'name': self.dir + '*'}]
        self.land_and_read('merge', target, label, request, event, options.get('choose', 0))

    def revert(self, undone: int, label: int, chooser: int) -> None:
        merge, target = self.landed.get(undone, (0, ''))
        if target in self.members:
            self.land_and_read('revert', target, label, {'merge': merge}, {'merge': merge}, chooser)

    def land_and_read(self, verb: str, target: str, label: int, request: Json, event: Json, chooser: int) -> None:
        if merge := self.land(verb, target, request | {'keep_seconds': episodes.KEPT_SECONDS}, event, chooser):
            self.landed[label] = merge, target
        self.read(target)

    def land(self, verb: str, target: str, request: Json, event: Json, chooser: int) -> int | None:
        """Makes the call, and once more if choices can settle its conflicts. It returns the merge's id, if it has landed."""
        try:
            reply = self.call(verb, request | {'request_id': uuid.uuid4().hex})
        except Declined as refusal:
            reply, event = {}, event | {'declined': str(refusal)}
        found = reply.get('conflicts') or []
        conflicts = [{'cell': self.cell(c), 'kind': c['kind'], 'said': ' '.join(c.get(part, '') for part in ('store', 'table', 'key', 'detail'))}
                     for c in found]
        merge: int = reply.get('id') or -self.at  # a rebase has none
        outcome = {'dry': False, 'landed': bool(reply.get('landed')), 'id': merge, 'conflicts': conflicts}
        self.emit('revert' if verb == 'revert' else 'merge', target, event | outcome)
        if chooser and conflicts and all(c['cell'] != 't*' and c['kind'] == 'both_changed' for c in conflicts):
            chosen = {c['cell']: random.Random(f"{chooser} {c['cell']}").choice(['ours', 'theirs']) for c in conflicts}
            choices = [{'conflict': c['id'], 'take': chosen[self.cell(c)]} for c in found]
            return self.land(verb, target, request | {'choices': choices}, event | {'choices': chosen}, 0)
        return merge if outcome['landed'] else None

    def cell(self, change: Json) -> str:
        """Names what a change or a conflict is about."""
        key: str = change['key']
        if change['store'] == 'files':
            return 'f/' + key.removeprefix(self.dir)
        return 't*' if change['table'].endswith('t') else f"r{json.loads(key)['id'] % 100}"


def edited(old: str, seed: int) -> str:
    """A cell's next three parts, or nothing if it is to go."""
    if old and seed % 5 == 0:
        return ''
    parts = old.split('|') if old else [f'v{seed}'] * 3
    parts[seed % 3] = f'v{seed}'
    return '|'.join(parts)


def spelled(row: Json | None) -> str:
    return '|'.join(str(row[column]) for column in ('grp', 'a', 'b', 'c')) if row else ''
