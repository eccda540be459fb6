"""Runs an agent from an enrollment directory, on the real clock and network."""

import logging
from collections.abc import Callable, Iterator, Mapping
from contextlib import ExitStack, contextmanager, suppress
from pathlib import Path
from typing import NoReturn

from sparsefed.device.agent import Agent
from sparsefed.device.enrollment.first_boot import FirstBoot
from sparsefed.device.enrollment.lock import lock_path, reacquire_locks, record_current_state
from sparsefed.device.enrollment.model_replacement import ModelReplaced, finish_installation
from sparsefed.device.enrollment.ownership import (
    EnrollmentChanged,
    claim_credential,
    discard_foreign_state,
    open_first_boot_storage,
)
from sparsefed.device.enrollment.renewal import open_renewal
from sparsefed.device.enrollment.storage import EnrollmentStorage
from sparsefed.device.host import Host
from sparsefed.device.models.added_model import ModelProvider
from sparsefed.device.models.group import ModelGroup
from sparsefed.device.models.peers import Peers
from sparsefed.device.observer import LoggingObserver, Observer
from sparsefed.device.routing.proxy import Proxy
from sparsefed.device.runner import Runner, generate_steps
from sparsefed.device.state.epochs import IdentityError
from sparsefed.device.state.origin import discard_copied_meter
from sparsefed.device.state.storage import DirectoryStorage
from sparsefed.device.trainer import Trainer, pass_manifest
from sparsefed.device.transport import Transport, create_ssl_context
from sparsefed.device.weights_file import WeightsFile, open_initial_weights
from sparsefed.documents import read_text
from sparsefed.errors import InputError
from sparsefed.model.digest import compute_model_digest
from sparsefed.model.manifest import Manifest
from sparsefed.protocol.credentials import (
    BOOTSTRAP_FILE_NAME,
    CREDENTIAL_FILE_NAME,
    INITIAL_WEIGHTS_FILE_NAME,
    MANIFEST_FILE_NAME,
    STATE_DIRECTORY_NAME,
    Credential,
    load_credential,
)
from sparsefed.protocol.manifest_transfer import decompress_manifest

_POLL_SECONDS = 1.0

_logger = logging.getLogger(__name__)


@contextmanager
def open_agent(
    enrollment_directory: Path,
    observer: Observer | None = None,
    create_host: Callable[[Agent], Host] | None = None,
    proxy: Proxy | None = None,
) -> Iterator[Agent]:
    """Load the agent of a directory from `sparsefed enroll` or `provision`, and lock it.

    A device without its own credential first waits until its factory key has enrolled it. Meanwhile
    it polls the host that `create_host` returns for an agent without a trained model.
    """
    observer = observer or LoggingObserver()
    names = CREDENTIAL_FILE_NAME, BOOTSTRAP_FILE_NAME
    if not any((enrollment_directory / name).is_file() for name in names):
        raise InputError(
            f"{enrollment_directory} has no {CREDENTIAL_FILE_NAME}; create it with sparsefed "
            f"enroll, or {BOOTSTRAP_FILE_NAME} with sparsefed provision"
        )
    enrollment_directory = enrollment_directory.absolute()  # A trainer may call os.chdir.
    # Unlike a file's lock, the directory's survives tools that replace files by renaming.
    with lock_path(enrollment_directory), ExitStack() as stack:
        if not claim_credential(enrollment_directory, observer):
            _enroll_at_first_boot(enrollment_directory, observer, create_host, proxy)
            claim_credential(enrollment_directory, observer, is_new=True)
        stack.enter_context(lock_path(enrollment_directory, CREDENTIAL_FILE_NAME))  # As in 0.2.0.
        manifest = Manifest.from_json(read_text(enrollment_directory / MANIFEST_FILE_NAME))
        credential = load_credential(enrollment_directory)
        storage = DirectoryStorage(enrollment_directory / STATE_DIRECTORY_NAME)
        weights_path = enrollment_directory / INITIAL_WEIGHTS_FILE_NAME
        weights = stack.enter_context(open_initial_weights(weights_path, manifest))
        agent = _create_agent(credential, manifest, weights, storage, observer)
        try:
            agent.head.check_digest()
        except IdentityError as error:
            _logger.error("%s", error)
        record_current_state(enrollment_directory)
        yield agent


def run_agent(
    agent: Agent,
    trainer: Trainer,
    host: Host | None = None,
    proxy: Proxy | None = None,
    models: Mapping[str, Callable[[Agent], Trainer]] | ModelProvider | None = None,
) -> NoReturn:
    """Take part in training until `host.poll` or `host.sleep` raises between two contacts.

    `host.poll` runs about once a second. Any other `Exception` is logged, and training is tried
    again, so a trainer ends the run with another `BaseException`, such as `SystemExit`.
    `models` has a function for each name from `add-model`, which gets that model's agent and
    returns its trainer. Each of those runs on a thread of its own.
    """
    host = host or Host()
    pass_manifest(trainer, agent.manifest)  # The first `host.poll` may use the trainer.
    context = create_ssl_context(agent.credential.authority_certificate)
    transport = Transport(agent.credential.addresses, context, proxy=proxy, is_hedging=True)

    storage = agent.storage if isinstance(agent.storage, DirectoryStorage) else None
    if storage:
        reacquire_locks(storage.directory.parent)
    locked_inode = storage and _find_inode(storage.directory.parent)

    def create_runner(host: Host, peers: Peers) -> Runner:
        renewal = address_storage = None
        if storage:
            discard_copied_meter(storage, agent.observer)
            renewal = open_renewal(storage.directory.parent, agent, transport, peers)
            address_storage = EnrollmentStorage(storage.directory.parent)
        return Runner(agent, transport, trainer, host, None, renewal, address_storage, peers=peers)

    if isinstance(models, Mapping):
        from sparsefed.device.models.own_trainers import OwnTrainers  # Its threads need memory.

        models = OwnTrainers(models, host)
    directory = storage.directory.parent if storage else None
    group = ModelGroup(agent, host, create_runner, directory, models)
    try:
        steps = group.run()
        while True:
            _wait_until(host, next(steps), group)
            if storage and _find_inode(storage.directory.parent) not in (None, locked_inode):
                raise EnrollmentChanged("the enrollment directory was replaced; restart the agent")
    finally:
        group.close()
        if storage:
            record_current_state(storage.directory.parent)


def _find_inode(path: Path) -> int | None:
    with suppress(OSError):
        return path.stat().st_ino
    return None


def _create_agent(
    credential: Credential,
    manifest: Manifest,
    weights: WeightsFile | None,
    storage: DirectoryStorage,
    observer: Observer,
) -> Agent:
    """Return the agent of the model files, or of the model that has replaced them."""
    file_digest, received_manifest = compute_model_digest(manifest, weights), None
    file_manifest = manifest

    def load_received_manifest(is_in_use: bool) -> bytes | None:
        discard_foreign_state(storage, credential, observer, is_in_use)
        return finish_installation(storage, observer, file_digest)

    def prepare_storage() -> None:
        if load_received_manifest(is_in_use=True) != received_manifest:
            raise ModelReplaced  # It was unreadable at the start.

    with suppress(OSError):
        if received_manifest := load_received_manifest(is_in_use=False):
            manifest, weights = decompress_manifest(received_manifest), None
    return Agent(
        credential,
        manifest,
        storage,
        observer,
        weights,
        prepare_storage,
        file_digest,
        file_manifest=file_manifest,
    )


def _enroll_at_first_boot(
    directory: Path,
    observer: Observer,
    create_host: Callable[[Agent], Host] | None,
    proxy: Proxy | None,
) -> None:
    first_boot, host = FirstBoot(directory, observer, proxy), Host()
    storage = open_first_boot_storage(directory, observer)
    if create_host is not None:
        manifest = Manifest.from_json(read_text(directory / MANIFEST_FILE_NAME))
        host = create_host(Agent(first_boot.bootstrap, manifest, storage))
    try:
        for uptime in generate_steps(lambda: first_boot.enroll_device(host), host):
            _wait_until(host, uptime)
    finally:
        host.save_state()


def _wait_until(host: Host, uptime: float, group: ModelGroup | None = None) -> None:
    (hosts := group or host).poll()
    while (remaining_seconds := uptime - host.get_uptime()) > 0:
        hosts.sleep(min(remaining_seconds, _POLL_SECONDS))
        hosts.poll()
