"""Errors, leaks and lost locks that no fault excuses."""
from typing import Any

from faults import Event
from verdicts import Verdicts

FAULT = {'k': 'fault', 'fault': 'kill:node', 'on': 'node1', 's': 10, 'healed': 18, 'e': 20, 'load': 0}
DURING, AFTER = {'s': 12, 'e': 13}, {'s': 22, 'e': 23}
STOCK = {'k': 'plan', 'work': [], 'stock_limits': True}
PLANTED = {'k': 'planted', 'on': 'work'}


def tree(**lists: list[Event]) -> Event:
    empty = {name: [] for name in ('writes', 'reads', 'calls', 'idle', 'untouched', 'log')}
    return {'k': 'tree', 'on': 'work', 'mounted': 'default', 'side': 'none', 'identity': '', 'last identity': ''} | empty | lists


def attempt(door: str, error: str, when: dict[str, Any]) -> Event:
    return {'k': 'err', 'door': door, 'on': 'work', 'err': error} | when


def additions(counter: str, *numbers: int) -> list[Event]:
    """A zero stands for one whose outcome is unknown."""
    return [{'k': 'added', 'on': 'work', 'counter': counter, 's': 11 + i, 'e': 11.5 + i, 'got': n} | ({} if n else {'err': 'EOF'}) for i, n in enumerate(numbers)]


class Faults(Verdicts):
    def test_a_moving_branchs_write_fails_only_during_a_fault_and_as_that_would_make_it(self) -> None:
        for mark, error, when, broken in [('r0', 'SQLSTATE 57P03', DURING, []), ('r0', 'SQLSTATE 57P03', AFTER, ['handle']),
                                          ('p0', 'stale file handle', DURING, ['handle']), ('r0', 'timeout', {'s': 50, 'e': 58}, ['time'])]:
            self.expect([FAULT, tree(writes=[{'marks': [mark], 'err': error} | when])], *broken)

    def test_an_idle_session_outlives_another_nodes_fault(self) -> None:
        idle = [{'s': 0, 'e': 0, 'new': True}, {'door': 'door1', 'err': 'EOF'} | AFTER]
        self.expect([FAULT, tree(idle=idle)])
        self.expect([FAULT | {'on': 'node2'}, tree(idle=idle)], 'handle')

    def test_a_relocation_ends_a_session_only_once_it_is_decided(self) -> None:
        relocation = {'call': 'relocation', 'ok': False, 'from': 'hosta', 'to': 'hostb', 'err': 'the relocation of "work" is decided, and its clients wait'} | DURING
        earlier = {'call': 'relocation', 'ok': True, 'from': 'hostb', 'to': 'hosta', 's': 1, 'e': 2}
        for bug, last_used, broken in ({}, 5, []), ({}, 14, []), ({}, 21, ['handle']), ({'err': 'unavailable', 'to': 'hosta'}, 5, ['handle']), ({'to': 'hosta'}, 5, ['handle']):
            idle = [{'s': last_used, 'e': last_used, 'new': True}, {'door': 'door1', 'err': 'SQLSTATE 57P01'} | AFTER]
            homes = {'identity': '7 hostb labels', 'last identity': f"7 {(relocation | bug)['to']} labels"}
            self.expect([FAULT | {'on': 'node2'}, tree(calls=[earlier, relocation | bug], idle=idle) | homes], *broken)

    def test_only_a_lodgers_branch_moves_unasked(self) -> None:
        moved = tree() | {'s': 5, 'identity': '7 hosta labels', 'last identity': '7 hostb labels'}
        lodger = {'k': 'rehoused', 'on': 'hosta'} | DURING
        self.expect([lodger, moved])
        for events in [moved], [lodger | {'on': 'hostb'}, moved], [lodger, moved | {'s': 20}], [lodger, moved | {'last identity': '8 hostb labels'}]:
            self.expect(events, 'handle')

    def test_a_statement_is_not_cut_off_or_put_off_with_no_fault(self) -> None:
        for code in '08006', '40001', '53300', '57P03':
            self.expect([FAULT, attempt('sql', 'SQLSTATE ' + code, DURING)])
            self.expect([FAULT, attempt('sql', 'SQLSTATE ' + code, AFTER)], 'answer')
        self.expect([FAULT, attempt('sql', 'SQLSTATE 08006', AFTER | {'since': 9})])

    def test_an_idle_http_connection_is_reset_only_after_a_fault_of_its_node(self) -> None:
        reset = attempt('s3', 'Put "https://door1:7403/key": connection reset by peer', AFTER | {'since': 9})
        for machines, broken in ('node1', []), ('hosta1 and node1', []), ('all', []), ('node2', ['answer']), ('main1', ['answer']):
            self.expect([FAULT | {'on': machines}, reset], *broken)

    def test_a_statement_lacks_a_connection_only_with_stock_limits_and_after_its_wait(self) -> None:
        write = {'marks': ['r0'], 'err': 'no database connection became free for this branch (SQLSTATE 53300)', 's': 22, 'e': 52}
        self.expect([STOCK, tree(writes=[write])])
        self.expect([tree(writes=[write])], 'handle')
        for bug in AFTER, {'err': 'sorry, too many clients already (SQLSTATE 53300)'}:
            self.expect([STOCK, tree(writes=[write | bug])], 'handle')
            self.expect([STOCK, attempt('sql', '', write | bug)], 'answer')

    def test_only_a_login_to_a_real_database_is_turned_away_at_once(self) -> None:
        for words in "the branch's server is nearly at its max_connections", 'remaining connection slots are reserved':
            full = words + ' (SQLSTATE 53300)'
            login = {'marks': ['x0'], 'err': 'failed to connect: ' + full} | AFTER
            for side, bug, broken in ('real', {}, []), ('forked', {}, ['handle']), ('real', {'marks': ['r0']}, ['handle']), ('real', {'err': full}, ['handle']):
                self.expect([STOCK, tree(writes=[login | bug]) | {'side': side}], *broken)
            self.expect([tree(writes=[login]) | {'side': 'real'}], 'handle')

    def test_a_moving_branchs_control_call_is_unavailable_only_during_a_fault(self) -> None:
        for error in 'merge: 503 idle for too long (SQLSTATE 25P03)', 'merge: 503 unavailable':
            self.expect([FAULT, PLANTED, attempt('control', error, DURING)])
            self.expect([FAULT, PLANTED, attempt('control', error, AFTER)], 'answer')

    def test_an_agents_request_is_put_off_by_a_reset_only_while_its_branch_has_one(self) -> None:
        reset, error = {'k': 'agent reset', 'on': 'work'} | DURING, 'StatusCode: 503, the branch was reset or rebased during the request'
        self.expect([reset, attempt('s3', error, DURING)])
        self.expect([reset, attempt('s3', error, AFTER)], 'answer')
        self.expect([reset | {'on': 'other'}, attempt('s3', error, DURING)], 'answer')
        self.expect([reset, attempt('s3', 'StatusCode: 503, unavailable', DURING)], 'answer')

    def test_a_refusal_may_not_blame_a_sound_statement(self) -> None:
        for when in DURING, AFTER:
            self.expect([FAULT, attempt('refusable', 'merge: 409 overtaken', when)])
            self.expect([FAULT, attempt('refusable', 'merge: 409 no such table (SQLSTATE 42P01)', when)], 'answer')

    def test_the_api_may_be_unavailable_and_never_has_an_internal_error(self) -> None:
        self.expect([FAULT, attempt('control', 'merge: 503 idle for too long (SQLSTATE 25P03)', DURING)])
        self.expect([FAULT, attempt('control', 'merge: 500 internal', DURING)], 'answer')
        self.expect([FAULT, attempt('control', 'merge: 503 relation "t" does not exist (SQLSTATE 42P01)', DURING)], 'answer')

    def test_rows_that_tine_does_not_count_leak(self) -> None:
        for count, broken in (0, []), (1, ['leak']):
            self.expect([{'k': 'census', 'when': 'while forks live', 'got': {'branches with rows on hosta': count}}], *broken)

    def test_a_host_that_is_down_holds_up_only_its_own_branches(self) -> None:
        outage = FAULT | {'fault': 'outage:host', 'on': 'hosta1 and hosta2 and hosta3', 'healed': 30, 'e': 33}
        for host, broken in ('hosta', []), ('hostb', ['time']):
            self.expect([outage, {'k': 'probed', 'on': 'work', 'host': host}, {'k': 'op', 'door': 'probe sql', 'on': 'work', 's': 10, 'e': 32}], *broken)

    def test_a_lock_lets_one_in_at_a_time(self) -> None:
        self.expect([FAULT, *additions('flock', 1, 0, 3, 0, 4)])
        for numbers in (1, 2, 2), (2, 1), (1, 3):
            self.expect([FAULT, *additions('flock', *numbers)], 'lock')

    def test_a_mount_reports_an_unknown_outcome_only_across_a_fault_and_a_move(self) -> None:
        failure, move = additions('flock', 0)[0] | {'err': 'input/output error'} | DURING, {'k': 'counters moved', 'on': 'work'} | DURING
        self.expect([failure, FAULT, move])
        self.expect([failure, FAULT], 'answer')
        self.expect([failure, FAULT | {'fault': 'mute:host'}, move], 'answer')

    def test_a_sequence_may_skip_and_never_repeats(self) -> None:
        self.expect(additions('own_sequence', 1, 34))
        self.expect(additions('own_sequence', 1, 2, 1), 'keys')

    def test_an_index_that_is_built_ahead_shows_only_once_it_lands(self) -> None:
        fork = {'on': 'fork', 's': 5, 'e': 6, 'indexes': [], 'rounds': ['6000 of 1']}
        right = {'k': 'large', 'merge': {'out': 'yes'} | DURING, 'duplicated': False, 'updates': [{'s': 1, 'e': 2}],
                 'tries': [{'rejected': True} | AFTER], 'forks': [fork], 'left': ['codes']}
        self.expect([right])
        for bug in ({'duplicated': True}, {'tries': [{'rejected': True, 's': 5, 'e': 6}]}, {'tries': [{'rejected': False} | AFTER]},
                    {'forks': [fork | {'indexes': ['codes']}]}, {'left': ['codes', 'tine_prepared_1']}):
            self.expect([right | bug], 'ahead')
        self.expect([right | {'forks': [fork | {'rounds': ['6000 of 0']}]}], 'behind')
