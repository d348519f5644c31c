"""What a fault excuses: only the errors that it can cause, and only from its start until the cluster has repaired itself."""
import re
from typing import Any

Event = dict[str, Any]
WAIT_SECONDS = 30  # the nodes' wait_seconds


def meets(e: Event, others: list[Event]) -> bool:
    return any(o['s'] < e['e'] and e['s'] < o['e'] for o in others)


def timed_out(error: str) -> bool:
    """Whether the client gave up, with no answer."""
    return bool(re.search('deadline exceeded|timeout', error)) and not re.search(r'SQLSTATE|: [45]\d\d\b', error)


def cut_off(error: str) -> bool:
    return bool(re.search(r'EOF|connection reset|broken pipe|conn closed|closed idle connection|closed network connection|SQLSTATE (08|57P0[12])', error))


def asks_to_repeat(error: str) -> bool:
    return bool(re.search(r'SQLSTATE (40|53|57)|: (429|503)\b|connection refused|no route to host', error))


def unknown_to_its_mount(e: Event, faults: list[Event], moves: list[Event]) -> bool:
    """By docs/reset.md, a mount that loses a reply across a move reports an unknown outcome. Only a fault of nodes loses one."""
    of_nodes = [f for f in faults if f['fault'].split(':')[1] in ('node', 'two', 'both', 'all')]
    return bool(re.search('input/output error|disk I/O error', e['err'], re.IGNORECASE)) and meets(e, of_nodes) and meets(e, moves)


def lacks_a_connection(e: Event, plan: Event, real: bool = False) -> bool:
    """On a full server, docs/sql.md lets a statement fail once it has queued, and docs/real-databases.md a login to a real database at once."""
    error = e['err']
    queued = 'no database connection became free' in error and e['e'] - e['s'] >= WAIT_SECONDS
    turned_away = real and error.startswith('failed to connect') and re.search('nearly at its max_connections|too many clients|remaining connection slots are reserved', error)
    return bool(plan.get('stock_limits') and 'SQLSTATE 53300' in error and (queued or turned_away))


def excused(e: Event, faults: list[Event]) -> bool:
    """A session learns of its end only when it is next used."""
    if cut_off(e['err']) or timed_out(e['err']):
        return meets({'s': e.get('since', e['s']), 'e': e['e']}, faults)
    return asks_to_repeat(e['err']) and meets(e, faults)
