"""Sales that are lost, doubled or cut off."""
from faults import Event
from tills import DISPLACED
from verdicts import Verdicts

RESTART = {'k': 'fault', 'fault': 'restart:node', 'on': 'node1', 's': 10, 'healed': 18, 'e': 20, 'load': 0}


def sale(number: int, **rest: object) -> Event:
    return {'k': 'sale', 'on': 'shop', 's': 10 + number, 'e': 10.5 + number, 'got': number, 'key': number, 'sale': f's{number}', 'void': False} | rest


def cashed_up(*numbers: int) -> Event:
    return {'k': 'cashed up', 'on': 'shop', 'total': [str(len(numbers))], 'receipts': [f'{n} {n} s{n}' for n in numbers]}


class Tills(Verdicts):
    def test_a_fork_has_each_sale_that_was_committed_and_no_other(self) -> None:
        self.expect([sale(1), sale(2), cashed_up(1, 2)])
        self.expect([sale(1), sale(2), cashed_up(1)], 'state')
        self.expect([sale(1), sale(2, void=True), cashed_up(1, 2)], 'isolation')
        self.expect([sale(1), sale(2), cashed_up(1, 2) | {'total': ['1']}], 'lock')
        self.expect([sale(1), sale(2, got=1)], 'lock')
        self.expect([sale(1), sale(2, key=1)], 'keys')
        for kept in (1,), (1, 2):
            self.expect([RESTART, sale(1), sale(2, err='EOF'), cashed_up(*kept)])

    def test_only_a_second_clerk_displaces_a_sale(self) -> None:
        displaced = [sale(1, err=DISPLACED), {'k': 'err', 'door': 'sql', 'on': 'shop', 'err': DISPLACED}]
        self.expect([*displaced, sale(1, sale='other', key=2)])
        self.expect(displaced, 'answer')

    def test_a_relayed_session_outlasts_a_restart_and_keeps_what_it_had(self) -> None:
        ended = sale(1, session='relayed', err='SQLSTATE 57P01')
        self.expect([RESTART | {'fault': 'kill:node'}, ended])
        self.expect([RESTART, ended], 'handover')
        self.expect([sale(1, session='relayed', had='7 mark 1', has='8 mark 1')], 'handover')

    def test_an_answer_is_that_of_the_writers_copy(self) -> None:
        answer = {'k': 'plan answer', 'what': 'a page', 'want': ['1', '2']}
        self.expect([answer | {'got': ['1', '2']}])
        self.expect([answer | {'got': ['2', '1']}], 'plan')
