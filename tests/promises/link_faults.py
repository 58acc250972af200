"""The faults of a run whose links pass through the proxy. Each ends with all links restored."""

import time
from collections.abc import Callable, Sequence
from concurrent.futures import ThreadPoolExecutor

from faults import QUORUM_OUTAGE_DURATION_S, FaultInjector
from link_proxy import REQUESTS, RESPONSES, Links
from reader import Reader


class LinkFaultInjector(FaultInjector):
    def __init__(self, reader: Reader, seed: int, links: Links) -> None:
        super().__init__(reader, seed)
        self.links = links

    def list_faults(self, *, is_short: bool) -> list[Callable[[], None]]:
        faults: list[Callable[[], None]] = [
            self.cut_off_from_peers,
            self.cut_off_from_everyone,
            self.partition_network,
            self.deliver_requests_late,
            self.withhold_responses,
            self.rotate_keys,
        ]
        if is_short:
            faults += [self.pause_below_quorum, self.wipe_validator]
        else:
            faults = 2 * faults + super().list_faults(is_short=False)
        self.random.shuffle(faults)
        return faults

    def separate_validators(self, indexes: Sequence[int]) -> None:
        for index in indexes:
            self.links.sides[index] = 1

    def outlast_timeouts(self) -> None:
        time.sleep(QUORUM_OUTAGE_DURATION_S)
        self.wait_for_progress()
        self.links.restore_links()

    def cut_off_from_peers(self) -> None:
        """Clients still reach the n - q validators, whose ledger is old."""
        self.separate_validators(self.choose_validators(self.count_spare_validators()))
        self.outlast_timeouts()

    def cut_off_from_everyone(self) -> None:
        index = self.choose_validator()
        self.separate_validators([index])
        self.links.is_unreachable[index] = True
        self.outlast_timeouts()

    def partition_network(self) -> None:
        """Clients reach both sides, and neither has a quorum."""
        self.separate_validators(self.choose_validators(len(self.cluster.indexes) // 2))
        with self.record_outage(is_quorum_lost=True):
            time.sleep(QUORUM_OUTAGE_DURATION_S)
        self.links.restore_links()

    def deliver_requests_late(self) -> None:
        """Delivers the bundles of killed connectors while their successors repeat or resolve."""
        self.links.held_before_s[REQUESTS] = time.monotonic()
        time.sleep(self.random.uniform(0.2, 1))
        self.kill_connector()
        time.sleep(self.random.uniform(0, 0.5))
        self.links.restore_links()

    def rotate_keys(self) -> None:
        """Pending bundles get stale keys, and later repeats have other fingerprints."""
        with ThreadPoolExecutor() as pool:
            tasks = [
                pool.submit(self.cluster.run_client_command, connector.member, "key", "rotate")
                for connector in self.reader.connectors
            ]
        for task in tasks:
            task.result().check_returncode()
        self.record.rotation_count += 1

    def withhold_responses(self) -> None:
        self.links.held_before_s[RESPONSES] = time.monotonic()
        self.outlast_timeouts()
