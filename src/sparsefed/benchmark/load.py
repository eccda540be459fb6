"""The load generator: worker processes that each run many contacts on one event loop."""

import asyncio
import functools
import gc
import itertools
import math
import resource
import time
from collections.abc import Callable, Iterator, Sequence
from dataclasses import dataclass
from operator import methodcaller
from typing import Self

import numpy as np
import uvloop
from numpy.typing import NDArray

from sparsefed.benchmark.client import (
    Arrival,
    ContactResult,
    Endpoints,
    ReplayContact,
    ReplayDevice,
)
from sparsefed.benchmark.contacts import ContactRunner, FinishedContacts, Payloads
from sparsefed.benchmark.device_table import Rows
from sparsefed.benchmark.trained_updates import train_payloads
from sparsefed.benchmark.updates import UpdateSpec, compute_reference_sum, generate_payload
from sparsefed.budget.plan import Plan
from sparsefed.device.transport import create_ssl_context
from sparsefed.model.manifest import Manifest
from sparsefed.process.worker_pool import WorkerPool
from sparsefed.protocol.messages import Identity

# With the default, collections keep visiting the thousands of contacts that are in progress.
_GARBAGE_COLLECTION_THRESHOLD = 100_000
_TRAINED_DEVICE_COUNT = 4


@dataclass(frozen=True)
class LoadOptions:
    process_count: int
    concurrency: int = 1536
    """The most contacts in progress, unless `arrival_rate` is set."""
    arrival_rate: float | None = None
    """Poisson arrivals per second, which do not wait for earlier contacts."""
    timeout_seconds: float = 10.0


@dataclass(frozen=True)
class Workload:
    """What the devices of one round connect to and upload."""

    addresses: Sequence[str]
    authority_certificate: str
    manifest: Manifest
    plan: Plan
    base_version: int

    def describe_update(self, device_number: int, shell_count: int) -> UpdateSpec:
        shell, size = self.plan.shells[shell_count - 1], self.manifest.shell_bounds[shell_count]
        return UpdateSpec(
            device_number, self.base_version, size, shell.nonzero_count, shell.norm_bound
        )

    def create_endpoints(self, options: LoadOptions, has_agent_options: bool = False) -> Endpoints:
        tls_context = create_ssl_context(self.authority_certificate)
        daily_bytes = self.plan.daily_bytes if has_agent_options else 0
        return Endpoints(
            self.addresses,
            tls_context,
            options.timeout_seconds,
            has_agent_options,
            daily_bytes,
            options.process_count,
        )


class LoadGenerator:
    def __init__(self, options: LoadOptions) -> None:
        self._process_count = options.process_count
        self._pool = WorkerPool(options.process_count, "load", _Worker(options).handle_request)

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self._pool.__exit__()

    def run_contacts(
        self,
        workload: Workload,
        devices: Sequence[ReplayDevice],
        on_ready: Callable[[], None] = lambda: None,
    ) -> None:
        """Generate all updates, call `on_ready`, and then run one contact for each device."""
        workers = range(self._process_count)
        self._pool.call_workers(
            {
                worker: methodcaller("prepare_contacts", workload, devices[worker :: len(workers)])
                for worker in workers
            }
        )
        on_ready()
        self._pool.call_workers(dict.fromkeys(workers, methodcaller("run_contacts")))

    def collect_results(self) -> list[ContactResult]:
        """Return the results since the last call. Their transfer would distort a timing."""
        workers = range(self._process_count)
        responses = self._pool.call_workers(dict.fromkeys(workers, methodcaller("pop_results")))
        return [result for worker in workers for result in responses[worker]]

    def train_payloads(self, manifest: Manifest, plan: Plan) -> Payloads:
        """Train the updates for `prepare_arrivals`."""
        payloads: Payloads = {}
        for shell_count in range(1, manifest.shell_count + 1):
            series = self._pool.distribute_requests(
                methodcaller("train_payloads", manifest, plan, shell_count, device_index)
                for device_index in range(_TRAINED_DEVICE_COUNT)
            )
            payloads[shell_count] = list(itertools.chain.from_iterable(series))
        return payloads

    def prepare_arrivals(self, workload: Workload, model: Identity, payloads: Payloads) -> None:
        request = methodcaller("prepare_arrivals", workload, model, payloads)
        self._pool.call_workers(dict.fromkeys(range(self._process_count), request))

    def start_arrivals(self, arrivals: Rows) -> None:
        """Have each contact start at its time, like an agent's. Return at once."""
        count, arrivals = self._process_count, arrivals[np.argsort(arrivals["time"])]
        self._pool.call_workers(
            {i: methodcaller("start_arrivals", arrivals[i::count]) for i in range(count)}
        )

    def collect_arrivals(self, waits: bool = False) -> FinishedContacts:
        """Return the contacts that have ended since the last call. With `waits`, all must end."""
        request = methodcaller("collect_arrivals", waits)
        responses = self._pool.call_workers(dict.fromkeys(range(self._process_count), request))
        contacts, devices, samples = zip(*responses.values(), strict=True)
        return FinishedContacts(
            np.concatenate(contacts), np.concatenate(devices), list(itertools.chain(*samples))
        )

    def compute_reference_sum(self, specs: Sequence[UpdateSpec], size: int) -> NDArray[np.int64]:
        # Each process returns a dense sum, which only enough values of its own repay.
        value_count = sum(spec.nonzero_count for spec in specs)
        share_count = min(self._process_count, value_count // size + 1)
        sums: list[NDArray[np.int64]] = self._pool.distribute_requests(
            methodcaller("compute_reference_sum", specs[index::share_count], size)
            for index in range(share_count)
        )
        return functools.reduce(np.add, sums)


class _Worker:
    """The state of one worker process. A request is a call of one of its methods."""

    compute_reference_sum = staticmethod(compute_reference_sum)
    train_payloads = staticmethod(train_payloads)

    def __init__(self, options: LoadOptions) -> None:
        self._options = options
        self._results: list[ContactResult] = []

    def handle_request(self, request: Callable[[Self], object]) -> object:
        _, hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
        resource.setrlimit(resource.RLIMIT_NOFILE, (hard_limit, hard_limit))
        gc.set_threshold(_GARBAGE_COLLECTION_THRESHOLD)
        return request(self)

    def prepare_arrivals(self, workload: Workload, model: Identity, payloads: Payloads) -> None:
        endpoints = workload.create_endpoints(self._options, has_agent_options=True)
        self._runner = ContactRunner(endpoints, model, payloads)
        gc.freeze()  # A collection of the imported modules would delay contacts.

    def start_arrivals(self, arrivals: Rows) -> None:
        self._runner.start_contacts(arrivals)

    def collect_arrivals(self, waits: bool) -> FinishedContacts:
        return self._runner.collect_contacts(waits)

    def prepare_contacts(self, workload: Workload, devices: Sequence[ReplayDevice]) -> None:
        endpoints = workload.create_endpoints(self._options)

        @functools.cache
        def generate_device_payload(device_number: int, shell_count: int) -> bytes:
            return generate_payload(workload.describe_update(device_number, shell_count))

        def create_contact(arrival: Arrival) -> ReplayContact:
            number = arrival.device.number
            return ReplayContact(
                arrival, endpoints, lambda item: generate_device_payload(number, item.shell_count)
            )

        for device in devices:
            generate_device_payload(device.number, len(device.shells))
        self._devices, self._create_contact = devices, create_contact

    def run_contacts(self) -> None:
        options, devices = self._options, self._devices
        arrivals = map(Arrival, devices)
        concurrency = math.ceil(options.concurrency / options.process_count)
        if options.arrival_rate is not None:
            mean_seconds = options.process_count / options.arrival_rate
            delays = np.random.default_rng().exponential(mean_seconds, len(devices)).cumsum()
            arrivals = map(Arrival, devices, (time.monotonic() + delays).tolist())
            concurrency = len(devices)
        self._results += uvloop.run(_run_contacts(map(self._create_contact, arrivals), concurrency))

    def pop_results(self) -> list[ContactResult]:
        results, self._results = self._results, []
        return results


async def _run_contacts(contacts: Iterator[ReplayContact], concurrency: int) -> list[ContactResult]:
    async def run_in_sequence() -> list[ContactResult]:
        return [await contact.run() for contact in contacts]

    sequences = await asyncio.gather(*(run_in_sequence() for _ in range(concurrency)))
    return [result for results in sequences for result in results]
