"""Judges the record of tills.go, by docs/sql-door.md, "Drafts", and docs/operating.md, "SQL sessions"."""
from collections import Counter, defaultdict
from collections.abc import Callable, Iterator

from counters import wrong_numbers
from faults import Event, cut_off, excused, lacks_a_connection, meets, timed_out

PATIENCE = 8  # seconds, after which other clients give up. A clerk waits longer.
ORDERLY = 'restart:node', 'drain:node'
DISPLACED = 'another writer came to the branch before the transaction had its locks (SQLSTATE 40001)'


def wrong_receipts(read: Event, sales: list[Event]) -> Iterator[tuple[str, str]]:
    receipt = lambda e: f"{e['got']} {e['key']} {e['sale']}"
    sent = [e for e in sales if e.get('key') and not e['void']]
    if lost := [receipt(e) for e in sent if 'err' not in e and receipt(e) not in read['receipts']]:
        yield 'state', f'acknowledged sales are missing: {lost[:5]}'
    if strays := set(read['receipts']) - {receipt(e) for e in sent if 'SQLSTATE 40001' not in e.get('err', '')}:
        yield 'isolation', f'it has sales that were rolled back, refused or never made: {sorted(strays)[:5]}'
    numbers = [int(text.split()[0]) for text in read['receipts']]
    if numbers != list(range(1, len(numbers) + 1)) or read['total'] != [str(len(numbers))]:
        yield 'lock', f"the total is {read['total']}, and the receipts are numbered {numbers}"


def wrong_failure(e: Event, sales: list[Event], faults: list[Event]) -> tuple[str, str] | None:
    if DISPLACED in e['err'] and meets(e, [other for other in sales if other is not e]):
        return None
    if not excused(e, faults):
        return 'time' if timed_out(e['err']) else 'answer', f"a sale failed, and no fault explains how: {e['err']}"
    if 'session' in e and cut_off(e['err']) and not excused(e, [f for f in faults if f['fault'] not in ORDERLY]):
        return 'handover', f"a relayed session was ended by a node that left in order: {e['err']}"
    return None


def judge_tills(of: dict[str, list[Event]], broke: Callable[[str, Event, str], None], n: Counter[str]) -> None:
    sales: dict[str, list[Event]] = defaultdict(list)
    sessions: dict[str, Event] = {}
    drawn: dict[int, Event] = {}
    for e in of['sale']:
        sales[e['on']].append(e)
    for e in of['sale']:
        if e.get('has') != e.get('had'):
            broke('handover', e, f"a session had the process id, setting and currval {e['had']}, and now has {e['has']}")
        if 'err' in e:
            n['tills: sales that a second clerk displaced'] += DISPLACED in e['err']
            if not lacks_a_connection(e, of['plan'][0]) and (wrong := wrong_failure(e, sales[e['on']], of['fault'])):
                broke(wrong[0], e, wrong[1])
            continue
        if e['e'] - e['s'] > PATIENCE and not meets(e, of['fault']):
            broke('time', e, f"a sale took {e['e'] - e['s']:.0f} s, though there was no fault")
        n['tills: sales ' + ('rolled back' if e['void'] else 'made')] += 1
        if not e['void'] and drawn.setdefault(e['key'], e) is not e:
            broke('keys', e, f"drew {e['key']}, as {drawn[e['key']]['line']} did")
        if 'session' in e:
            sessions.setdefault(e['session'], {'s': e['s']})['e'] = e['e']
    for events in sales.values():
        for e, why in list(wrong_numbers('sales', [e for e in events if not e.get('void')]))[:1]:
            broke('lock', e, f'a sale {why}')
    for read in of['cashed up']:
        n['tills: forks read'] += 1
        for promise, why in wrong_receipts(read, sales[read['on']]):
            broke(promise, read, why)
    for f in of['fault']:
        if f['fault'] in ORDERLY:
            n['tills: relayed sessions that outlast a restart or drain'] += sum(s['s'] < f['s'] and f['healed'] < s['e'] for s in sessions.values())
